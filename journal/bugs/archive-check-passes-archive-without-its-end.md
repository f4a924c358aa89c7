# `archive check` called a stopped network's archive intact, without its end

**Found by** a review of the archive, and shown by the core's tester (both models).

**How it showed.** An archive went back to an earlier copy, and no gateway ran. The check exited with 0 and `"intact": true`, with 24 of 48 leaves.

**Cause.** With no answer from the network it only warned. Nothing inside an archive shows that its end is lost.

**Fix.** It still reads everything, and reports any damage. If there is none, it fails, says how far the archive is sound, and asks for a gateway or `--to`.

**Test.** `TestAnArchiveIsNotCalledIntactUnlessSomethingShowsItsEnd`.

**Cost.** A script that checks a stopped network's archive must give `--to`.
