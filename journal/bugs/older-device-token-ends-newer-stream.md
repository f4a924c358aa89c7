# A device's older token ended its newer stream

**Found by** the gateway's tester, a model.

**How it showed.** A late call carried the previous token. When that expired, a stream opened with the renewed one was told that its token had.

**Cause.** The stream was judged by its device's last token.

**Fix and cost** are those of [the stream that outlived its token](stolen-token-stream-outlives-its-expiry.md). The stream is judged by its own.

**Test.** `TestAStreamOutlivesItsDevicesOlderToken`.
