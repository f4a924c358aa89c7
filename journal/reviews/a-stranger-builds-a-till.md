# A stranger builds a till and a resale, and cheats them

A model that had read only the manual built two programs outside the checkout, on a local network of three shards. It tried to cheat them, and only then read both libraries.

## Building

| Program | Lines | First run |
|---|---|---|
| A till over HTTP with its customer, in Go | 75 | Paid |
| A ticket resale over HTTP with its buyer, in TypeScript | 54 | Paid, once the example had been read |

| What stopped or misled it | Change |
|---|---|
| "The same calls" in TypeScript suggested `open` and `terms.of`, which do not exist. It had to follow the link to the example | The manual names what differs |
| The manual compares goods with `!=`, and neither it nor the example had `sameValue` | It is named |
| Strict TypeScript refused a payment as the body of a `fetch` | Messages are `Uint8Array<ArrayBuffer>` |
| The row for `ErrClosed` ended "you owe a refund", and a mere replay gives that error | Refunds go by receipts |
| Nothing warned a payer of a till that feigns failure and shows a second invoice | One sentence |

## Cheating from outside

The cheat was a Go program that used the library, and edited messages by the documented format. None of this gained or froze anything.

| Try | Against | Result |
|---|---|---|
| Pay short, with the bill lowered or put back | Both | Foreign, malformed |
| Raise an amount, also to 2^64 − 1 | Both | Malformed |
| A self-issued or lapsed voucher, as it is or relabelled | Both | Foreign, malformed |
| Flip a bit of each byte, and cut at each length: 3,022 messages | Both | All refused, and the sale stayed open |
| 3 MiB | Both | Too large |
| One payment four times at once, and then again | Both | Goods once |
| That payment at the next sale | Till | Foreign |
| An old store | Both | `Sync` dropped the spent voucher, so this showed little. The libraries' tests pay without it |
| Two copies of a seller, and two buyers | Go library | One commits, and the other buyer is whole |
| The seller withholds its leg, and signs after the last round | Go library | Aborted, and both are whole |
| A payment that is handed over too late | Till | Aborted |
| Redeem from two copies, and report twice | Go library | Counted once |

Restatement was judged by reading. It keeps the state ID, so both forms share one leaf.

## Reading the source

The rule for deals, `isOver` and what `SyncWith` deletes held. Four faults did not, and each has a test that failed first. The first three were in both languages.

1. **Goods and a refund for one payment.** Keep a sale busy with a payment that will abort. Hand over a second, which is declined, submit it, and claim the refund. Once the first aborts, the second got the goods. Declining a payment now closes the sale. A list of declined payments would keep it open for others, but a new invoice is free. A swap needs neither, as it cannot commit without the seller.
2. **A ticket that is sold frozen.** A seller could pass a ticket between its own wallets until the sale itself took the history past 224. The buyer could not see that, and could not enter until the issuer restated it. An offer now needs room for two deals. That also stops a buyer with spent vouchers from wearing a ticket out by aborted swaps, each of which can add 32 legs.
3. **Spent change came back.** `Await` on an old store kept the deal's change, and `Sync` never looked it up. No payee would be fooled, but the balance was wrong. The next `Sync` now looks it up, for one lookup a voucher. Doing so in `Await` would slow every payment.
4. **`httpStore` read any amount.** It now has Go's limits, by the reader that gateways' answers use. React Native has read the body before it can be measured.

A change of committee needed no fix. Both languages now test a payment signed before it, an invoice whose signer has retired, and a payer that has not heard of it.

## Left as it is

These come from reading, and were not run.

- A customer can pay with a history so long that the till needs a restatement to redeem. A dishonest payee can likewise lengthen a payer's by aborts. Exempting redemptions from the limit looked easy, but an aborted one would give a refund that no reader accepts.
- `Collect` does not check the lapse again, so an invoice made just before it can be paid just after.
- A gateway that is behind the newest deal in a history can make a true voucher seem counterfeit. That is [fixed since](wrong-answers.md#a-true-voucher-seemed-counterfeit).
- Each true payment that aborts or is declined leaves a receipt, so a customer with one spent voucher can fill a till's store.
- One damaged record stops `Open` until someone deletes it. The error names it.
