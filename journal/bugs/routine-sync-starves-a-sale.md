# A routine Sync starved a sale

**Found by** the tester of the voucher fixes (a model). [One of them](sync-never-drops-what-a-lost-phone-spent.md) caused it, and no release had it.

**How it showed.** A phone with 220 vouchers collected a long payment just after a `Sync` began. The sale aborted after a minute.

**Cause.** Each `Sync` looked every voucher up as fast as the token allowed. The wrong guess was that a payment's small requests would win against its bundles, but checking a history takes bundles too.

**Fix.** Those lookups wait while the rate has refused another of the wallet's calls in the last 5 s, for up to a minute a bundle.

**Test.** `syncGivesWayToASale`, and its TypeScript twin.

**Cost.** `Sync` is slower at a till that is at its limit. A sale gets the whole rate, but `Sync` may have used the burst: a phone then takes half a second for each spend that it checks or sends, and a payment of about 100 can still abort. Wallets that share a token do not give way to each other.

**Still open.** That use of the burst: `TestOpenSyncLeavesAPhoneItsBurst` is expected to fail. To spare it, `Sync` would have to pace itself, but it learns a token's rate only once the burst is gone. Going back to trusting the stores would bring back a wrong balance, where this is an abort that loses nothing.
