# A typo in `tokens.json` undid a revocation

**Found by** a model that read the journal for faults which the known issues left out. It was [a choice](../gateway-access.md#where-the-setting-lives), and the wrong one.

**How it showed.** A device was added to `revoked` by hand, with a comma after it. It went on spending. The gateway logged one line, and `status` called it ready. A restart would have refused the same file.

**Cause.** A broken file left the old tokens in force for good, in case it had been caught in the middle of a copy.

**Fix.** They last for one more reading, a second later, which covers a copy. Then the gateway honours no token, is not ready, and says so in `status`. The log has the parser's words, which may name a token and so are not public.

A byte order mark, CRLF and UTF-16 already read well. Curly quotes and no-break spaces were reported as `'â'` and `'Â'`, and UTF-16 with no mark as `'\x00'`. Every JSON file that people edit now names those.

**Tests.** `TestARevocationWithATypoStillRevokes`, `TestASecondTypoGivesTheOldTokensNoMoreTime` and `TestARevocationHoldsHoweverTheFileIsSaved` failed before. One step of `TestTokensChangeWhileRunning` required the bug, and now requires the refusal. `TestAFileCaughtInTheMiddleOfACopyStopsNobody` keeps what that step was for.

**Cost.** A typo that is copied to a gateway by hand stops its spends until it is mended, and quotas then start afresh. `token publish` refuses such a file, as before.
