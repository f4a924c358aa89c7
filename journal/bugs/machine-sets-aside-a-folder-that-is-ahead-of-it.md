# A machine on an older roster set aside a folder that was ahead of it

**Found by** the tester of power cuts, a model, by reading the code. It was not seen on real processes.

**How it shows.** A machine's service must not judge a node's folder that has a later roster than its own. It read that from the folder's `roster.json`. A node writes `chain.json` first, so a crash between the two left the copy behind, until the next change of roster. The service could then stop the node and set its folder aside. The sweeper used the same file to tell whether a learner knew of its promotion.

**Fix.** `config.LastRoster` reads the chain, and `roster.json` only where no chain can be read. Writing the copy first would not do: a folder with no chain yet would then obey a roster whose entry it lacks.

**Cost.** None on any busy path. The file is read only for a folder that is retired, or that the machine's roster does not list.

**Test.** `TestAFolderIsJudgedByItsChainAndNotByTheCopyOfItsRoster`.
