# A pause refused the command that would end it

**Found by** the tester (a model) of backups and restores.

**How it showed.** Lost replicas stopped the rounds. `replace` and `move` then refused each, as no survivor was ready, and `recover` refused because each shard had a leader. The same came of a machine's loss that took a replica and the checkers of three seats. In a pause, `replace` also took a live replica for a lost one.

**Cause.** A replica's *ready* means both that it has the data and that rounds are running. The operator's checks need only the first.

**Fix.** A replica tells the operator the first by itself. `replace`, `move`, `grow`, the checks on the archive and a rotation's evictions go by that. The waits that end a command still need *ready*.

**Test.** `TestWhatPausesAShardIsReplacedDuringThePause` failed before.

**Cost.** One optional field in the reply to the operator. A replica of an earlier release lacks it, and counts only while it is ready.
