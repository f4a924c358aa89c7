# A proxy's refusal made the Go client panic

**Found by** the tester of the documented contracts (a model).

**How it showed.** A refusal with no reason phrase caused a panic in one of the SDK's goroutines, and streams did not take `socks5h`.

**Cause.** The WebSocket library has its own proxy code, which indexes the status line unchecked and knows two schemes.

**Fix.** The SDK opens an HTTP tunnel itself, so `https` proxies work too, and gives the library `socks5` for both spellings.

**Test.** `TestAProxyMayRefuseAStreamWithNoReason`, `TestAStreamPassesAProxy` and `TestAStreamSpeaksToASOCKSProxy`. No test has an `https` proxy.

**Cost.** Sixty lines.
