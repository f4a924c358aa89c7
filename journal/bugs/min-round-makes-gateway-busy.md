# Lookups that waited for a round made an idle gateway refuse spends

**Found by** the gateway's tester, a model.

**How it showed.** Forty lookups a second with no token and `min_round` a few rounds ahead got 30% of everyone's spends refused as busy.

**Cause.** The gateway takes the quickest lookup of each quarter second as the delay of its own link. On an idle gateway those lookups were
the only ones, and their time included the wait that their caller had asked for.

**Fix.** That wait is taken off. **Test.** `TestLookupsThatWaitForARoundDoNotShowASlowLink`.

**Cost.** The metric of lookups' time leaves that wait out too.

**What failed.** I first kept the instant at which the wait ended, with zero for none. The simulated clock starts below zero, so every
wait came out short, and `TestAGatewayWhoseLinkIsSlowAdmitsLess` caught it. It is a duration now.
