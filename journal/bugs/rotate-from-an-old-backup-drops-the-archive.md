# `rotate` from an old backup stopped the archive

**Found by** an earlier tester (a model), as a lead.

**How it showed.** On real processes: back up the operator's folder, run `archive set`, restore the folder, rotate. The command exited with 0, and the network had no archive. One line of its output said so.

**Cause.** A folder that is out of date and one whose keys were stolen see the same thing: a newer roster under their key. The command assumed a thief. With no archive, replicas trim signed spends that nothing else has.

**Fix.** Neither guess is safe, since to keep a thief's place would let the thief withhold those spends. So the command stops before it signs, and takes `--keep archive` or `--undo-archive`. The nodes already refuse the old key by then, and go on serving.

Two more mistakes were found by reading, and then shown on real processes:

- A folder that learned of another archive from the nodes did not list its own as a former one. So `recover` would not have asked that place for later rounds. It is now listed. A thief's place is not.
- `--keep NAME` counted only in the run that signed the first roster. An operator who read "someone else put", interrupted the command and added the flag still lost that replica. It now counts in every run.

**Tests.** `TestRotationFromAnOldBackupDoesNotGuessWhoSetTheArchive`, `TestAnOldBackupRemembersAnArchiveThatWasStoppedSince` and `TestARotationThatIsRunAgainKeepsAReplicaThatItIsToldTo` each failed before. Two tests in which a thief moves the archive now give `--undo-archive`.

**Cost.** A rotation after such a theft takes a second run. That is an upgrade step.

**Left as it is.** Nodes that the old folder does not know, and whose folders are not beside it, still count as a thief's unless they are kept by name. That is what the command is for. It names each, and shuts a replica out only once it is copied. But it does give a name back to a key that the operator had since moved or removed.
