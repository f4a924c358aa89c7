# `check` called a certifier intact that had lost its votes on the roster

**Found by** the tester of stored data (a model), on real processes.

**How it showed.** Both copies of `roster-votes` were zeroed on a stopped certifier. `check` said that it was intact. The node counted as having lost its data, so with two others down the rounds stayed paused. `backup` passed the folder too.

**Cause.** The node and `check` each had a list of a certifier's files, and the votes were added to only one. `check` also read neither `floors`, `witnessed`, `forked` nor the second copy of `chain.json`.

**Fix.** One function, `readVital`, says which files are lost. The node, `check`, and `backup` of a stopped or a running certifier all call it. `check` also verifies the other files. Those do not stop a backup, since the node runs without them or has another copy, and the keys must still be saved.

`restore` does not ask for the lost files. An earlier release may have backed such a folder up, and a restored certifier rejoins whatever it has.

**Tests.** `TestACertifierThatHasLostItsVotesOnTheRosterIsNeitherIntactNorBackedUp`. `TestCheckReadsEachFileOfACertifiersState` overwrites each file that a certifier has really written, so it also fails for one that is added later without a check. It leaves out `stamp`, which says whether the files are the node's own, and not whether they are sound.

**Cost.** A certifier that has lost those votes cannot be backed up until it has been started again.
