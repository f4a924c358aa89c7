# Dropping a maker's key did not end the streams that it had opened

**Found by** the tester of the clients' known limits, a model.

**How it showed.** Six seconds after a leaked key was dropped, its token got 401 in a new call, and its stream's spends were certified.

**Cause.** The stream was judged by its device's last token, which the new key had signed.

**Fix and cost** are those of [the stream that outlived its token](stolen-token-stream-outlives-its-expiry.md). The stream is judged by its own.

**Test.** `TestAStreamEndsWithItsTokenThoughItsDeviceHasANewOne`.
