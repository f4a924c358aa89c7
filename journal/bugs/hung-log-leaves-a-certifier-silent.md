# A hung log file leaves a certifier ready and silent

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** Writes to one certifier's log hang, while its data is on a sound disk. The replicas restart one at a time, and two other certifiers stop. Five are called ready, and no round is certified.

**Cause.** `openLog` in `internal/node` bounds the wait for the console, but not for the file. A link logs that its peer is unreachable on the goroutine that would dial again, while the loop that the probes ask logs nothing.

**Test.** `TestOpenALogFileThatHangsHoldsNothingUp`, in `internal/node`, is expected to fail. It shows that logging waits for the file.
