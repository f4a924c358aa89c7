# Behind a proxy, Go's calls wait out a frozen gateway

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** One of two gateways freezes behind either shipped proxy, and certification takes 1.5 s. The calls that it holds are sent again after 13 s, too late for the 15 s timeout. Node's are certified in about 8 s.

**Cause.** `send` in `client/https.go` watches for silence only with several URLs, and by pings that the proxy answers. It has nothing like TypeScript's `checkOn`.

**Test.** `TestOpenACallBehindAProxyLeavesAFrozenGateway`, in `client`, is expected to fail.
