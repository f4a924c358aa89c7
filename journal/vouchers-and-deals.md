# A voucher library, and all-or-nothing deals

## The problem

The voucher was an example in `package main`, so a wallet maker had to copy 500 lines. Used as one would use it, it lost money. Paying 37 with three vouchers, one of them stale, left the shop with 27 and the bill unpaid. Ten vouchers took ten rounds. A backup that was one payment old froze the change. A ticket that had changed hands 20 times was 71 KB.

## Who decides a deal

| Option | Rounds | Why not |
|---|---|---|
| Two-phase commit between shards | 2 or more | Changes every server, for something that clients can do |
| A deciding state, spent to *commit* or *abort* | 2 | Only its owner can write it. If they vanish, it needs a deadline anyway |
| The leaves' rounds | 1 | Chosen |

Only the last was built. All shards share one root, and certifiers set each leaf's round themselves, so "every leg was bound by round L" is a fact that anyone can prove or refute. A payment with one voucher is a deal too, so there is one path through the code.

## Making wrong deals impossible to write

The example listed outputs and checked their sum. Now a deal has two parties, and a leg is a state and the payee's share. The rest is the payer's, so there is no sum to check or to overflow. A payment names no outputs at all: both sides derive the deal from the invoice and the list of vouchers. The price is that three parties cannot share a deal.

Outputs belong to one leg. Pooling them would merge small change for free, but a history would become a graph that holds every input's ancestors. Merging is a swap with the issuer, which needed no code, and replaced the example's surrender and marks. Issuing and restating are the same signature. Redeeming is a payment to a name that is no key.

A state's source covers its terms and amount. With an issuer's word as the root of a history, anyone could otherwise "issue" a trifle at a state that holds real money, and have its owner spend it.

## Who fetches the proofs

| A ticket after 20 handovers, in a small tree | Bytes |
|---|---|
| A payment, with no proofs | 3,230 |
| The ticket with a bundle | 8,881 |
| Restated, with the longest text | 297 |

Payments carry no proofs. Somebody must look each spend of a history up, either the payer before or the payee after, and a phone's token allows 2 states a second where a till's allows 100. Stored proofs would also go stale as certifiers are replaced. So a phone can sign with no signal, and a till cannot take a payment with none. Bundles are for showing a voucher offline.

The cost is a lookup for each leg in a history, at each payment. It was not measured under load. At the network's peak it matters that issuers restate often.

## The store

One encrypted file for a wallet would need a compare-and-swap between devices, and is rewritten at each sale: 38 MB at 10,000 sales in the example. Records with names that follow from their contents need neither. A stale record costs a lookup, so backups and second devices need no rule of their own.

A store that goes back still misses a deal, and the tree has only its hash. But a key follows from the seed and a nonce that is in the voucher, so the other party's receipt is enough to get the change back.

## Wrong guesses

- **That lookups were free.** The first wait for a deal asked about every leg each round, which would empty a phone's allowance in 13 s with ten legs. It now watches one leg. A full bundle takes such a token 32 s to earn, which is longer than a client's timeout, so the wallet waits longer for a rate limit. The first `Sync` looked every voucher up at every call.
- **That a sale could be named by its nonce.** A payer could then pay a cheaper bill with that nonce, and a till that imported it would hold a receipt for the sale. The name is now a hash of the bill.
- **That a failed write left nothing behind.** A store may time out after it has written. Signing again could then pick other vouchers, and leave two live payments of one invoice. The payment now stays in the outbox.
- **That a backup could delete what the phone lacks.** A new, empty phone would have emptied it. `SyncWith` first fetches such records, and deletes only those that the network then shows to be outdated.
- **That reports could be checked side by side.** With a default token on real processes, sixteen bundles at once kept `Tally` at over four times its rate, and the gateway cut it off. It now checks them in turn.

The first four came from reading, before a test failed. The market test has found no loss in the library, so its worth rests on the planted bugs in `test/planted/deals.go`. Its timing seldom puts a leg exactly in the last round, so the two bugs of one round either way are left to an exhaustive test of the rule.

## Figures

One run each, on four busy cores, with two shards of real processes, rounds of 1 s and a default token.

| Job | Time | Bound by |
|---|---|---|
| Pay with 1, 10 or 32 vouchers | 0.99 to 1.03 s | One round |
| The first `Sync` of 1,000 vouchers, and the next | 8.5 s, 11 ms | The token |
| Redeem 1,000 | 33 s | One deal of 32 a round |
| Tally those | 50 s | The token, as their histories are checked too |
| Issue 10,000 into a folder, and open that wallet (`go test ./voucher -bench .`) | 3.6 s, 0.16 s | Not profiled |
