# A gateway whose `tokens.json` was removed went on taking spends

**Found by** the gateway's tester, a model.

**How it showed.** Ten seconds after the file was removed, a token still spent, while callers without one were told that the gateway
was closed. The manual says that it then serves only reads.

**Cause.** It kept its tokens on purpose, for a file caught in the middle of a copy, and treated a missing file as a broken one.

**Fix.** A missing file drops every token and maker, as it would at a start. A broken one still keeps them.

**Tests.** `TestAStreamEndsOnceTheTokensFileIsBack`, and one more step in the test of the tokens file's life.

**Cost.** Removing the file before copying in a new one can refuse spends for a second, ends open streams, and refills quotas. Renaming
the new file over the old does none of that.
