# A wallet said that it was empty and up to date, while it had change

**Found by** the tester of the clients (a model), on real processes and with no fault. The second part was its lead, from reading.

**How it showed.** One device paid 370 of 1000 while another's `Sync` waited for a slow gateway. The second then showed no vouchers, and `UpToDate`. `voucher redeem` exited with 0 and left the change.

**Cause.** `Sync` read the store only before its lookups. It dropped the voucher that was now spent. Its last listing had the change and the receipt, which it did not read.

| Option | Verdict |
|---|---|
| Only clear `UpToDate` | `redeem` would still leave the change |
| Repeat the whole call | It looks every voucher up again, which takes a phone minutes |
| **Read again while the last listing has news, and keep the call's lookups** | Chosen. Only this was built |

It reads three times at most, so that a busy store cannot hold it. `UpToDate` is false if there is news even then, and from the moment that a held voucher is dropped until the call ends.

**`Await` had the same mistake.** On a second device it took in one deal of the first's, and none before or after. In the test, three devices that were `UpToDate` showed 630, 1000 and 1600, of 600. A lookup of the change would mend only the first. So a wallet that follows a payment from its store is not `UpToDate` until its next `Sync`.

**Cost.** None for a wallet that is alone in its store, except that one more `Sync` is needed after it awaits a payment from before `Open`. Each further reading takes a listing of each store, a request for the newest round, and lookups of what is new.

**Tests.** `TestADeviceThatAnotherOvertakesIsRightOrSaysSo`, and its three twins in `voucher-races.test.ts`. All failed before.
