# A round was certified after the only copies of its leaves were gone

**Found by** the core's tester (a model).

**How it showed.** Certification took 3 s. The power failed while a round was prepared, and a shard's disks were destroyed. The restarted sequencer certified that round, as it must, and `recover` then refused, though the archive had every spend that any client had seen certified.

**Cause.** The window was the whole time of certification, and not the "few tenths of a second" that the manual gave. An attestation promised that spends had been checked, but not that they still existed.

**Fix.** [A seat syncs the spends before it attests](power-cut-outruns-a-current-archive.md), so whatever can be prepared can be recovered. Having the sequencer ask for a round's leaves would not have done: a prepared round may already be certified somewhere.

**Test.** The simulation's theme of power cuts requires the spends of every round that anyone *could* certify, and not only of those that were shown. `TestNoStepIsAttestedBeforeItIsSynced`.

**Cost.** That of the same fix.
