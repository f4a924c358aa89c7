# A hung log file left a certifier ready and silent

**Found by** a tester (a model), on real processes.

**How it showed.** Writes to one certifier's log hung, while its data was on a sound disk. The replicas restarted one at a time, and two other certifiers stopped. Five were called ready, and no round was certified.

**Cause.** `openLog` bounded the wait for the console, but not for the file. A link logs that its peer is unreachable on the goroutine that would dial again, while the loop that the probes ask logs nothing.

**Fix.** The file gets the console's writer, which waits 250 ms for a line and then no more until that line is written. It now queues up to 1 MiB meanwhile, so that a disk that is only slow loses no line. The node goes on voting.

**Tests.** `TestALogFileThatHangsHoldsNothingUp` and `TestLinesOutlastAStallOfTheirWriter`.

**Cost.** A goroutine for each line. Lines past the 1 MiB are dropped, and so are those still queued when the process ends.
