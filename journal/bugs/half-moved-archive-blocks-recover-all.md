# After half a move of the archive, `recover` refused at both places

**Found by** the tester of the seats' kept spends (a model).

**How it showed.** Shard 1's machines had not mounted the new share. Every replica was then lost. The new place lacked shard 1's spends from between the copy and `archive set`, and the old one lacked shard 0's since.

**Cause.** Each shard moves when it can, and the seats let go of what either place has. `recover` read one place.

**Fix.** [Former places](archive-stop-lets-recover-fork.md) are one more source of signed spends and rounds, after the seats and the backups. What comes from them must give the certified roots before it is written. I did not lay one place over the other, since their runs may end at different rounds, and a chain would then break off.

**Test.** `TestAFormerArchiveGivesTheSpendsAndRoundsThatNothingElseHas`, which first shows that the present place is not enough.

**Cost.** None unless something is missing.

**Limits.** Bases are not taken from a former place. If the new one has none yet, the operator sets the archive back, and the new one is then the former. At most eight million spends a shard come this way.
