# A second reading of the wallets' fixes

A model that wrote none of them read the changes to [the saved round](../waiting-for-the-saved-round.md), [the record of sends](../what-a-record-can-vouch-for.md) and [vouchers](../paying-an-account.md). Each find was shown by a test that fails without its fix.

## Found and fixed

**`UpToDate` was true with a quarter of the money missing.** An aborted deal ended in a `Sync`'s first pass, while a shard was down. The shard came back, and a later pass deleted that shard's vouchers as spent. Only the new receipt led to their refunds, and receipts had been read before the passes. The call succeeded with 36 of 48, and overwrote the flag that said so. That flag is now its own, and such a call goes round once more. Both SDKs had it.

**A late payment's receipt said `Paid`.** A holder signs before the lapse, sends the payment after it, and asks the shop for the refund that the guide promises for a `Paid` receipt with no goods.

| Option | Result |
|---|---|
| A `Late` field beside `Paid` | Every till that reads `Paid` stays wrong |
| `Receipts` fetches the dates | It would need the network, and a request for each old receipt |
| A third kind of receipt | Every rule of reconciliation would need a case for it |
| **The till stores it as it does an aborted one** | Chosen. Either way the deal gave it nothing. `Collect` reads that verdict, so the date is still fetched once |

**Two programs could get different seeds** on a file system with no hard links. Go checked the name and then renamed, and eight racing writers showed it within a few tries. TypeScript created the file in place, so a crash could leave it empty. An exclusive rename needs a different call on each system, and Node has none. A lock file outlives a crash. But no rename replaces a folder that holds a file, so both now pass the file through such a folder, and whoever finds it there finishes the job. The tests call that path on an ordinary disk; it has not run on FAT or SMB.

**A process could save over another's evidence.** One that was idle while rounds were made and lost follows the network that went back, and its round is soon the higher. It now links a round that it did not save before it replaces it, and shows the gateway one that is on another chain. That takes a consistency proof only if the round is not among those that it has linked. The cost: with no HTTPS, a process that shares its folder may save nothing more until it restarts. Keeping both rounds would avoid that, but each start would then have several to link.

**A busy TypeScript gate called good tickets doubtful.** Each record took two syncs of folders, in one queue for the process. With 400 scans at once on a slow disk, the scan that held a receipt waited there for over 5 s, and its rivals took it for dead. Callers now share a sync that has yet to begin. Adding 40 ms to each sync shows it.

**Six tests of browsers had a record that vouched for nothing.** One failed, and five that want *unknown* held for the wrong reason.

New tests also cover a record that the seventh release's client wrote, TypeScript's `submit` before an expiry, and an expiry after slow rounds.

## Cleared

| Doubt | Why it holds |
|---|---|
| A second acceptance with a later deadline | The lookup that confirms the expiry begins after it, and an honest gateway says `pending`. A liar that has seen the spend could send it anyway |
| The entry goes after a clean expiry | Only if every try was accounted for. A `Submit`'s goes only on a proof from its own deadline or later |
| `take` and `decline` at once | One lock decides which payment is under way, and a declined one closes the sale first |
| The nonce's mark | A payer can reuse it in a bill of its own, as it always could a key. That bill has another ID |
| Dates that lag near a lapse | The till and the issuer read one date, so no goods go out uncredited |
| A fifth payment that aborts | The till never sends it, so only its payer can have bound anything, and that has the record |
| An honest till that redeems late | Nothing tells it from a holder. The issuer gets the amount by account, in `Late` and `Refused`. An error from `Redeem` would make old tills drop the report that they need to claim it |
| Makers of keys that note none | Vouchers, gates and `mobile` act on neither *refused* nor *expired*, and `bench` gives its word |
| The slow folder's test went from 1.5 s to 3.5 s | Its store takes 3 s, and a call now has one timeout, which another test holds it to |
| `--record elsewhere` exits 6 | That record has not seen the key's life. Two new cases still want 5 |
| The promise checker takes an unproven expiry that has its proof | The promise is the network's, and one with no proof is still unsettled |

## Left

- A near last round bars late tries because a leader that has not applied the deadline still has the entry. After `recover` a new log may lack it. That was only read, and no test has it.
- A last round speaks for one signature. An earlier signature of the same payment, with a later last round or none, may still be logged.
- With one gateway address and HTTPS, an expiry that takes over twice a try's limit (26 s) is *unknown*, as the client has dropped its second try unanswered. The default timeout ends first. With rounds of 1 to 4.6 s, datagrams gave *expired* in 110 runs of 111, and HTTPS with two or three gateways in 69 of 74.
