# A Go gRPC stream never opened through an https proxy

**Found by** the tester of the gate's redesign (a model).

**How it showed.** With `HTTPS_PROXY=https://...`: "proxyconnect tcp: the server does not speak HTTP/2". Calls and WebSockets passed.

**Cause.** The HTTP library uses one TLS configuration for the proxy and the gateway, so the check for HTTP/2 ran on the proxy's handshake too.

**Fix.** HTTP/2 reaches such a proxy by the tunnel that WebSockets use. Calls through it now use HTTP/2 too.

**Test.** `TestHTTP2PassesAnHTTPSProxyThatSpeaksOnlyHTTP1`.
