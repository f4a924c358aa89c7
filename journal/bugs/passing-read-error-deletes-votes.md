# A passing read error made a certifier delete its votes

**Found by** the tester of the core's known bugs (a model).

**How it showed.** Half of `data/ballot` could not be read for 3 s at a start. Three certifiers in turn removed the file and voted on, which is one more fault than the network allows.

**Cause.** The same as [for the manifest](passing-read-error-on-manifest.md). Its marks and handovers went the same way.

**Fix.** The certifier stops. A file whose bytes were read and are wrong is still started afresh, but is kept as `NAME.damaged`.

**Test.** `TestNoFailedReadsResetACellOrLoseAFile`, which failed before.

**Cost.** A seat is down, and not counted as faulty, until its disk reads or its operator moves the data aside.
