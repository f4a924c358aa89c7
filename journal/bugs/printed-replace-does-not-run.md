# The `replace --after` that a command printed did not run

**Found by** the tester of the manual (a model), on real processes.

**How it showed.** The line had no `--dir`, and on many machines needed `--hosts` too.

**Cause.** It was written by hand, and its test added the flag.

**Fix.** It has `--dir`. On many machines it says to add `--hosts`, as only the operator knows the next machines. The `certifier replace --cancel` that a replacement prints had the same fault.

**Test.** `TestARepeatSaysThatItIsOneAndNamesTheCommandForASecondLoss` now runs the line as it is printed.
