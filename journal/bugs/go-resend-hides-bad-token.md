# The Go client hid a bad token when the spend had been sent before

**Found by** the SDKs' tester, a model.

**How it showed.** After `Submit`, the token was revoked. `Spend` then gave *unknown* with no refusal, so a wallet never renewed it.

**Cause.** Of the two ways to end as *unknown* after a refusal, only one copied it.

**Fix.** The refusal is set once, before the cases part. Every *unknown* now carries its last try's refusal, in both SDKs.

**Test.** `TestASpendThatMayBeLoggedIsNotRefusedWhenSentAgain`, which had required the missing refusal.

**Cost.** A program that took any `Refusal` of an *unknown* for a bad token must compare it.
