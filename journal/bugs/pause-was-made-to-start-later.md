# A pause was made to start 1.5 s later

**Found by** a model that read the tests' history.

**How it showed.** *replace-and-cancel* failed four times of four, and the pause that it reports to the promise checker was moved 1.5 s on (fc6295e).

**Cause.** In a stalled replacement, a leader goes on accepting spends until it notices that rounds have lost their quorum.

**Fix.** With `--strict` the pause starts when the two certifiers are killed. It is expected to fail, and did: 327 spends were sent and accepted in the pause. `.ci/run known` plays it, and says when it passes. Without the flag the later start stays, so that the rest of the scenario is still required. The product is unchanged.

Since leaders notice a broken connection at once, the strict scenario passes, and `.ci/run known_strict` requires it.

**Test.** `go run ./test/faults --strict --only replace-and-cancel`. **Cost.** None.
