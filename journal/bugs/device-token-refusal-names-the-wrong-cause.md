# A device token's refusal named the wrong cause

**Found by** a review of inputs, and shown by the tester of the documented limits. Both were models.

**How it showed.** `exp` in milliseconds, or `nbf` as `null`, got a list of five conditions, all of which the token met.

**Cause.** The parser returned one bare failure for every flaw. **Fix.** Each claim has its own refusal. The metric counts them as before.

**Test.** `TestEachBadDeviceTokenIsToldWhy`, whose cases now want the claim named. **Cost.** None.
