# A routine Sync starved a sale

**Found by** the tester of the voucher fixes (a model). [One of them](sync-never-drops-what-a-lost-phone-spent.md) caused it, and no release had it.

**How it showed.** A phone with 220 vouchers collected a long payment just after a `Sync` began. The sale aborted after a minute.

**Cause.** Each `Sync` looked every voucher up as fast as the token allowed. The wrong guess was that a payment's small requests would win against its bundles, but checking a history takes bundles too.

**Fix.** Those lookups wait while the rate has refused another of the wallet's calls in the last 5 s, for up to a minute a bundle.

**Test.** `syncGivesWayToASale`, and its TypeScript twin.

**Cost.** `Sync` is slower at a till that is at its limit. Wallets that share a token do not give way to each other.

## The burst

**How it showed.** A `Sync` of 100 vouchers used up a phone's burst. A payment that took 130 lookups and spends then got two a second, and aborted.

**Cause.** A wallet learned its token's rate only by a refusal, when the burst was gone.

**Fix.** `Sync` takes 50 lookups at once, and then two a second, as a phone earns them. Before it slows down it asks for a bundle of 64. A bundle is served whole or not at all, so a phone with 50 left is refused for nothing. Any other answer, or a wait of under 2 s, shows a faster token, and lifts the limit for a minute.

That alone was not enough: the payment still aborted with 10 of its 33 spends unsent. Between tries it looked a leg up, which took half of the rate. It now looks only after a try that has bound nothing.

| Option | Why not |
|---|---|
| Pace every wallet | A till with 10,000 vouchers would need 80 minutes |
| Pace only device tokens | Any token can have a phone's limits |
| Have the gateway state the limits | Changes the servers and both clients |
| Send a payment before its history is checked | A record of an unchecked payment could be settled as money |

None of these was built.

**Cost.** A phone's `Sync` of 100 vouchers takes 25 s, where it was at once. A faster token spends 64 more lookups a minute, if it has over 50 vouchers. A payment of over about 150 lookups and spends can still abort just after a `Sync`, and one of over 200 at any time.

**Tests.** `TestSyncLeavesAPhoneItsBurst` and its twin in `voucher-limits.test.ts`, which failed before. `TestSyncKeepsAFasterTokensPace` guards the other side.
