# A repeat of a spend displaced its carried proof

**Fixed. Found by** `TestTheSeatsProveSpendsInTimeWhileAShardsDisksAreFull`, once other changes had moved its timing.

**How it showed.** A shard's disks were full, so it proved nothing. One accepted spend's client still had no outcome 1.7 s after its deadline, though the seats had answered at once.

**Cause.** The gateway kept one proof for each state. The seats' came at 14.351 s, and waited for the dispatcher's next sweep. At 14.366 s the leader answered a repeat of the spend with its old proof of *unspent*, which took that place. A request asks the seats only once. A dead shard sends nothing, so only one that is up and stuck could show it.

**Fix.** The carried proof has a place of its own. To ask the seats again would have left the same race at each repeat.

**Checked** with 24 seeds of that test's story. One failed before the fix, another at the older c3b7a17e, and none after it.

**Test.** `TestALeadersRepeatedProofDoesNotDisplaceACarriedOne` delivers the two proofs in that order to a whole gateway. It failed 5 runs of 5 without the fix.

**Cost.** A state can hold two proofs, within the same 64 MiB.
