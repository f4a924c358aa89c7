# The Node client threw on a `socks5h` proxy

**Found by** the clients' tester, a model.

**How it showed.** With `HTTPS_PROXY=socks5h://…`, `new Client` threw undici's own error, even with `NO_PROXY=*`. Go passed that proxy.

**Cause.** undici knows only `socks5`, under which the proxy resolves names too.

**Fix.** The scheme is renamed, as in Go.

**Test.** "proxy settings are read as Go reads them" failed before. **Cost.** None.
