# `--out /dev/stdout > proof.json` left a file that did not verify

**Found by** a tester, a model, of [the fix that made `--out` add to a stream](out-replaces-standard-output.md).

**How it showed.** `spend` exited with 0, and the line "certified ..." followed the proof in the file.

**Cause.** The outcome went to the same stream. Before that fix it was lost with the replaced file.

**Fix.** The text goes to standard error, as with `backup --out -`. `targets` had the same mistake.

**Test.** `TestOutHasStandardOutputToItself`, which failed before.

**Left as it is.** With `--json`, and in `audit --follow`, standard output still carries the result too, since programs read it there.
