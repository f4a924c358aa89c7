# The Go client could not pass an `https` proxy

**Found by** the clients' tester, a model.

**How it showed.** With `HTTPS_PROXY=https://…` and a `ca` in `network.json`, every call failed with "certificate signed by unknown authority". Node passed the same proxy.

**Cause.** The proxy's certificate was checked against the gateways' roots, which are then only the network's authority.

**Fix.** The system's roots count too, for streams and for calls over both versions of HTTP.

**What failed.** I first used the system's roots alone. An existing test showed that a caller may have put its proxy's root in `RootCAs`, which worked before.

**Test.** `TestAProxyIsCheckedAgainstTheSystemsRootsToo` failed on all three paths before. **Cost.** None.
