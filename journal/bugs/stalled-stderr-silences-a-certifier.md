# A node whose standard error was not read stopped working

**Found by** the tester who replayed other systems' public reports (a model).

**How it showed.** With the pipe full, a certifier stayed ready, stopped voting, and ignored SIGTERM.

**Cause.** Each log line was written to the console by its caller, under one lock.

**Fix.** A line waits 250 ms for the console, and later ones skip it until that line is through. The log file has them all. A queue would have needed flushing at exit, which could hang in the same way.

**Test.** `TestAConsoleThatIsNotReadHoldsNothingUp` hung before. **Cost.** A goroutine for each line, and lines missing from a console that stalls. A hung disk under the log *file* still blocks.
