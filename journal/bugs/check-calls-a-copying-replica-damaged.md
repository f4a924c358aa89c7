# `check` called a wiped replica damaged

**Found by** a tester (a model). A wiped replica that was killed before it had stored its leaves was DAMAGED, with the advice to wipe it.

**Cause.** Rounds without leaves were taken for lost leaves.

**Fix.** If the manifest is there and sound, and the shard has other replicas, `check` sets `needs_peer`. A missing manifest is still damage, and `backup` and `restore` still refuse such data.

**Test.** `TestAWipedReplicaThatHasNotCopiedItsLeavesYetIsNotDamaged`.

**Cost.** None known.
