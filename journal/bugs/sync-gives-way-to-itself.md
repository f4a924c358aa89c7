# `Sync` gave way to itself

**Found by** a run of CI, in which `TestDevicesLoseDoubleAndFreezeNothing` failed: a `Sync` took 14.07 s, against a limit of 14.

**How it showed.** On a token with a small burst, a `Sync` that had deals to settle or receipts to replay stood still for 5 s at a time, with no other call under way. About one in 20 of that test's did so once, and one in 100 twice.

**Cause.** [Its lookups give way](routine-sync-starves-a-sale.md) for 5 s after the rate has refused any other call's. Each deal and receipt has an inquiry of its own, and those counted as other calls. No release has this.

**Fix.** `Sync`'s own inquiries no longer count, in either language. The test and its limit are unchanged.

**Tests.** `TestSyncDoesNotGiveWayToItself`, and "sync does not give way to its own lookups". Both failed before.

**Cost.** One `Sync` no longer gives way to another that is settling a deal.

**Wrong guesses.** That a lookup which had just been added to settling was to blame: the times were the same without it. Then that the test's six villages starved each other on one token, which would have made the test wrong. A trace showed no request at all during the pauses.
