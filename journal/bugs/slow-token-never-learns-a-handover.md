# A token with a burst of 1 never learnt a handover

**Found by** the tester of the clients (a model).

**How it showed.** After a certifier was replaced, every spend was certified and ended *unknown*. Both SDKs.

**Cause.** An answer of the new committee is of no use without `GetHandovers`, which counted against the rate that the request had just used.

**Fix.** A gateway answers that call over the rate, until the caller is flooding. Waiting in the client would not do: at a low enough rate the wait outlasts the spend.

**Test.** `TestATokenWithABurstOfOneLearnsAHandover`.

**Cost.** A caller can fetch handovers as often as it could be refused.
