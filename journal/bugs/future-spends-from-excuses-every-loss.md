# A `spends-from.txt` in the future excused the loss of all signed spends

**Found by** an earlier tester (a model), as a lead.

**How it showed.** On real processes, the file held a date, 20270108, and `spends/` was removed. `status` said current, and `archive check` said intact.

**Cause.** Any number was believed, though nobody can have deleted spends that are still to come.

**Fix.** A number that is more than one past the archive's last round makes the file damaged, as text does. `status` then names it, and `archive check` fails and reads from round 1.

**Test.** `TestOnlySpendsThatWereArchivedCanBeSaidToBeDeleted` failed before.

**Cost and limits.** Each read of that file also looks up the end of the rounds. A wrong number that the network has passed cannot be told from a right one.
