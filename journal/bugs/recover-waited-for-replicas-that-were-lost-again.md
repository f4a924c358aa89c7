# `recover` waited for ever for new replicas that were lost again

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** On joined machines, `recover` was interrupted once its new replicas had folders, and those disks then failed too. `status` advised the same command, which waited each time. Only other words, such as `--hosts`, started over, and nothing said so.

**Cause.** A rerun resumed if any new replica had its folder, and took that for granted of each one on a joined machine. The first half was wrong on one machine too, since the command waits for most of a shard's replicas.

**Fix.** A rerun asks the machines, and starts over if no majority of some shard's new replicas can still have keys. Starting over takes every step and check of a first run. A silent machine may only be down, so the command still waits for that, and says how to give it up.

**Options.** A new field in the machine's report would be tidier than reading its list of problems, but reports pass between releases, and the released service says it only there. A node that is merely missing from the report's running ones may have been stopped by its operator, so that is no proof.

**Cost.** A rerun waits up to 5 s for silent machines.

**Test.** `TestRecoverStartsOverIfMostOfItsNewReplicasAreLostAgain`, with all three lost and with two. Both failed before.
