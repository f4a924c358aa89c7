# Killing wallets at every store call

[A second reader](reviews/changes-since-the-sixth-release.md) (a model) found that the seeded test of the voucher library killed devices only at random, that three of its eight planted bugs needed a direct test, and that TypeScript had none. A tester (a model) had also found two bugs that it missed: [a lost refund](bugs/forget-on-another-device-loses-a-refund.md) and [spent change that came back](bugs/old-open-record-brings-spent-change-back.md).

## What was added

`TestADeviceKilledAtAnyStoreCallLosesNothing` and `voucher-kills.test.ts` play the same 14 short stories. They pay, collect, swap, abort, redeem, sync, restore and forget. Two have a phone with a chip and a tablet without, which share a store or a backup. A kill point is the moment before any store call, or after any write. Each story is played once for each of its points, about 370 in all.

After each play, every device syncs, and so does a new one. Each balance must be what the network's leaves imply, also after a restart. No invoice may be paid twice. All is then redeemed, and the issuers' tallies must be exact. No device may write a voucher that the story has spent to its own store.

The older test stays. It alone has long runs, several deaths in a row, reads that fail or come back empty, and real rate limits.

The new tests found no bug in the library. Each passed 50 times on busy cores. On two cores of a shared machine, Go's takes about 20 s. TypeScript's uses one core, and took 54, 65 and 73 s, so it misses its aim of a minute. Deriving keys in JavaScript is over a third of that.

## Planted bugs

`go run ./test/planted -only '^(ts|wallet)-'` runs them.

| Language | Planted | Caught by the stories | By the older seeded test | Only by a direct test |
|---|---|---|---|---|
| Go | 11 | 10 | 1, the bundle that is too large for its token | 0 |
| TypeScript | 12 | 12 | Not tried | 0 |

They include the tester's two. One ends a deal before its proceeds are stored, and passes every story in which nobody dies.

## What they cannot catch

- **Three of the ten planted bugs of a deal** still name a direct test: a last round that is off by one, either way, and a deal that is forgotten while its signatures live. No story binds a leg in the last round, or after an early abort. TypeScript has only one of those ten.
- **Fixes with no planted bug** are not shown to be caught: the limits on histories and amounts, lapses, rationed and withheld proofs, a redemption at a quota, damaged records, and folders. The stories play none of those, nor a killed `Issue` or `Restate`. They have direct tests.
- **TypeScript's stories use a ledger in memory**, with no proofs, so that they need no clock. Go's use real nodes on a simulated clock. The older TypeScript test has real nodes and the wall clock.
- **Store calls that run at once** are killed in the order in which they arrive, and not in every order. The seed fixes neither that order nor the keys.
- **A death ends a story.** Only two stories have the payer try again.

## A wrong guess

One TypeScript story took 30 s, and I suspected the library. It was an `assert` with no message, for which Node parses the source file at each failure.
