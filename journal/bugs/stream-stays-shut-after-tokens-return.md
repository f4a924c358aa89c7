# A stream stayed shut after `tokens.json` came back

**Found by** the gateway's tester, a model.

**How it showed.** A stream that was opened while the file was missing had every spend refused, long after the file was back.

**Cause.** Its caller was fixed when it opened, as a bare address.

**Fix and cost** are those of [the stream that outlived its token](stolen-token-stream-outlives-its-expiry.md). The stream is ended. Giving it its new caller in place was weighed, but its memory and its count of streams are charged to the old one.

**Test.** `TestAStreamEndsOnceTheTokensFileIsBack`.
