# In a browser, the SDK said *refused* of a certified spend

**Found by** the clients' tester, a model.

**How it showed.** A gateway died after it had accepted a spend. Its name had a second address, whose gateway refused the spend for
its quota. The SDK had made one call, and said *refused*.

**Cause.** Chromium sends a POST again by itself when a connection that it had used before closes with no response.

**Fix.** A page cannot turn that off. With [the new default](restarted-wallet-hears-refused-of-accepted-spend.md), a refusal
speaks only for its own request unless the shard has looked. On the browser's platform, `newSpends` is ignored.

**Test.** "in a browser, only the shard's word makes a spend refused".

**Cost.** A page hears *unknown*, with the refusal, of a bad token, a limit or an overload.
