# The SDKs read proxy settings differently

**Found by** a review of inputs, and shown by the tester of the documented limits. Both were models.

**How it showed.** Node threw on `HTTPS_PROXY=host:port`, ignored `NO_PROXY=10.0.0.0/8`, and went round the proxy if `https_proxy` was empty.

**Cause.** Go follows its library's rules, and Node followed undici's. **Fix.** The SDK reads the variables by Go's rules, and hands
undici the result. undici knows no ranges, so each gateway in one is listed by itself.

**Test.** `forms.test.ts`. **Cost.** Under Node, the upper-case variable now wins if both are set.

**What failed.** I also copied Go's rule that loopback is never proxied. A released test sends Node through a proxy to loopback, so that
difference stays.
