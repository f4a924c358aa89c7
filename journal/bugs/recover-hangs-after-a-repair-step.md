# `recover` hung for good if the certifiers took a step meanwhile

**Found by** the tester of stored data (a model), on real processes.

**How it showed.** Shard 1 lost every replica, and shard 0 lost one. While `recover --shard 1` waited, the certifiers gave the dead replica's place to a spare. The command then waited for ever for five certifiers to store the suspension.

**Cause.** A suspension names one version of the roster, and the seats ignore any other. The command followed the chain only when a seat showed a later generation, which a step does not change. A step just after the suspension ended the command with an error that blamed another copy of the operator's folder.

**Fix.** While it asks for a suspension, the command also asks for the seats' entry. At a later version it drops its draft, takes that roster, and plans again. It does not read the leaves again, unless they come from a backup. If a step gets in before its roster, it starts from its first look, as the step has ended the suspension. A roster that another operator's folder signed still ends it.

**Not chosen.** Asking for the suspension under the newer version and keeping the draft: that names the roster which it replaces, so it would be refused. Holding steps back during a recovery: a repair may be what keeps another shard alive.

**Test.** `TestARecoveryPlansAgainAfterAStepOfTheSeats`, with a promotion at each of the two moments.

**Cost.** One more call to each certifier for each question, during the suspension only.
