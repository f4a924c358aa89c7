# Lists, dates, and the clients' slow paths

Three paths were reported slow: `Prove` for a long list, an audit of few rounds, and signing in TypeScript. They were timed on two shards, two gateways and two million leaves, with the client and every node on four cores of a busy machine. Ranges are of three runs, taken in turn.

## Proving 100,000 states

| Way | Seconds | MB |
|---|---|---|
| `Prove`, 64 at a time | 31.5 to 31.9 | 51.6 |
| `ProveAll` | 1.7 to 2.0 | 25.6 |
| `LookupAll`, which is the floor | 1.3 to 1.5 | |

The first guess was the wait for late votes. But the median call took 20.0 ms in every run, which points to the timer that gathers lookups for one confirmation. Calls side by side would share that, but would need their own pacing, and a gateway cuts off a caller that keeps asking beyond its rate. So that was not built. A stream paces itself, and a bundle is only proofs from one round, so `ProveAll` packs a stream's answers. Sorting them by ID halved the bytes. The price is that the caller cannot choose which states share a bundle, and that late votes are not waited for.

`SpendAll` keeps 8,192 under way, so 70,000 took nine rounds. A window that grows would be faster, but would make one issuer's list the network's overload. TypeScript is bound by its thread: 10,000 spends took 6.2 s, all of it processor time.

## Signing in TypeScript

| Milliseconds | JavaScript | Node's own |
|---|---|---|
| A spend | 0.71 to 0.87 | 0.05 to 0.06 |
| A new key and a spend | 0.99 to 1.10 | 0.50 to 0.55 |

Under Node, `OwnerKey` now signs natively. WebCrypto could do that in browsers, but only by making `sign` asynchronous, and a phone signs a few spends at a time. The voucher library uses the portable key everywhere.

## The audit is unchanged

One round of 8,192 inserts took 0.29 to 0.37 s, thirteen rounds of 70,000 took 0.32 to 0.46 s, and an empty round 0.03 to 0.06 s. A replica keeps no old tree, so it hashes every old leaf of each changed subtree again, and any busy round changes all 256. The cost follows the tree, and not the span. Only a replica that kept old nodes, or recent witnesses, could do better. A mirror already checks each round for the cost of its inserts.

## Dates

A date means the last round at that moment, found by bisection, since rounds pause and arithmetic fails. It has no answer until a later round is certified. Returning the newest round instead would let a mirror that is behind export half of a month, and call it the month.
