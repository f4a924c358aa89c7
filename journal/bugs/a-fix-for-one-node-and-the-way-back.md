# A fix for one node barred the way back, and one installed after going back never ran

**Found by** the tester of joined machines, a model.

**How it showed.** Replicas on v1.2.1, in a network of v1.2.0, switched to v1.3.0 and could not go back, as they had never kept v1.2.0.
And after going back, a node on which v1.2.1 was installed silently ran v1.2.0 again.

**Cause.** While an upgrade is unfinished, the roster admits one program only. It must, as the program that was left may have the old
protocol too, and would otherwise pass for a fix.

**Fix.** A node notes its own program in `programs/fix.json` when it prepares to switch, and on the way back takes that for the roster's.
After going back, an installed program that fits and was never staged is noted likewise. The node tells the operator's command, which
counts it as back. `finish` withdraws the fix with the program that it stood for.

| Other way | Why not |
|---|---|
| Name the abandoned program in the roster | The last release must read the roster, and writes the order to go back without it |
| List it in `Former` | The last release's command could then not try it again |
| Mark the program on trial as tried | If a full disk lost the mark, that program would stay. A lost note only loses the fix |
| Refuse the switch until the old program is staged | Going back would undo the fix |
| Compare versions | v1.3.0 is later than v1.2.0 too |

**Cost.** One small file, which the last release ignores, and one field in `upgrade.Answer`. The last release's command does not know
that field, so it does not count a node on its fix as back. A node that slept through a whole trial of a program with the old protocol, and has
that installed but never staged, takes it for a fix.

**Test.** `TestGoingBackReturnsEachNodeToItsFixAndLetsItTakeOne`.
