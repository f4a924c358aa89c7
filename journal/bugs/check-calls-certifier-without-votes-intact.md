# `check` called a certifier without its votes intact

**Found by** the tester (a model) of [the work on failed reads](../failed-reads.md). `check` exited with 0 when `ballot` or `fence` was missing, and when the files in `kept/` were random bytes or could not be read.

**Cause.** A missing cell was read as an empty one, which is right only before a first start. `kept/` was newer than the check, and nobody had added it.

**Fix.** If any of `ballot`, `fence` and `kept/` is there, the first two must be. Every kept record's checksum is verified, for checkers too. A last record that is cut short is no damage, as a kill leaves one. Backups do not make these checks: they do not need `kept/`, and its damage should not stop one.

**Test.** `TestACertifiersMissingVotesAndDamagedKeptFilesAreNamed`.

**Cost.** `check` reads all of `kept/`. A certifier that was killed between making its first two files [was called damaged](check-calls-a-half-started-certifier-damaged.md).

**Left.** A folder that has lost all three looks new. A kept file that is deleted or cut short passes, and so does a damaged length that points past its end.

**Closed** for `kept/`: [each file has a note of its synced size](../kept-sizes.md). A folder that has lost everything still looks new.
