# A stolen spare could have another's key listed

**Found by** the reviewer of repairs and machines, a model, by reading. It was not shown on real processes.

**How it would show.** A thief of a spare's key offers the public key of a certifier that waits for approval. A repair lists it for a learner, no key may be used twice, and that certifier needs another.

**Cause.** Only the machine's key signed an offer.

**Fix.** The offered key signs too, over the machine's key and the serial, so no other machine can repeat that signature. It is a new field of the offer, which the last release skips. No step's statement covers it, and no roster holds it.

The rule must be the same on every seat, so the roster decides when it applies: always, but while an upgrade from protocol 8 is unfinished. To excuse only those machines that send no proof would have let a thief leave it out.

**Cost.** A machine's service outlasts an upgrade. After `finish`, one that still runs the last release is no spare until it is restarted on the new program. `machine list` says so, and `status` says `no_spare` if none is left.

**Tests.** `TestAnOfferProvesThatItsMachineHasTheKeyOnceNoEarlierReleaseCanRun`. Two older tests offer a key that is in use. They now hold its private half, so they still reach the check that they are for.
