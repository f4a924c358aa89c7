# Idle streams locked out all of a maker's devices

**Found by** the gateway's tester, a model.

**How it showed.** With `--rate 100`, 161 idle streams used up the maker's memory, and every call of its other devices was refused.

**Cause.** A maker's budget was sized for its calls and no streams, but its devices' streams were charged to it.

**Fix.** The budget grows with each open stream. It still has a ceiling, so a stream is also refused once three quarters of a shared budget
are in use. That mends the same mistake for callers without a token, whose 1,424 streams left room for five calls.

**Test.** `TestIdleStreamsLeaveRoomForCalls`.

**Cost.** Callers without a token get about 1,000 streams between them, not 1,400.

**What failed.** The new refusal left its connection open, where the old one had closed it. `TestManyAddressesShareOneBudget` showed that,
after I had merged it on a test run whose output I had cut short.
