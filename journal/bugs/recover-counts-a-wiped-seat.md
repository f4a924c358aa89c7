# `recover` certified a round twice

**Found by** a review, and shown on real processes by the testers of suspected bugs and of the guards (models).

**How it showed.** Two liars, a wiped seat and two seats that had missed a round were the five that answered. `recover --shard 0` exited with 0, and a state was then certified to a second payload. It showed on one shard, and on three when three old locks named lost holders.

**Cause.** The operator's sequencer skipped `hasRead` and `enough`, so it counted a seat that said it was unsure.

**Fix.** It obeys [the rule of every sequencer](../the-records-quorums.md), and reads and writes the holders that are left. If it lacks five sure seats, it names those to start, and has the unsure one ask for `resume --last-state`.

**Test.** `TestARecoveryWithNoHolderLeftNeedsFiveSureSeats`, the others in `restart/record_test.go`, and theme 72, where 6 seeds of 8 forked before.

**Cost.** A recovery that needs a wiped seat beside a silent one waits for an operator. The operator may now send `Read`, `Write` and `Renew`.

**Wrong guess.** The theme's first liars signed anything, but stored no suspension, so no recovery began and it passed on the old rule. They are now real certifiers that go back to snapshots.
