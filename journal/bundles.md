# Proofs that travel

A voucher's history is one proof file for each transfer. In a tree of 200 million leaves each is 3.1 KB of hex in JSON, so
not even one fits the largest QR code (2,953 bytes). In binary, one does and two do not.

**Decision.** A bundle: one checkpoint, one list of handovers, and a Merkle multiproof. The reader rebuilds ordinary state
proofs and hands them to the verifier that already exists, so a mistake in the sharing can only refuse a true bundle.
The gateway makes it, in `Prove`, from ordinary lookups.

    go test ./proof -run '^$' -bench BundleSize -benchtime 100x

The benchmark builds real trees that are as dense around each state as a tree of the stated size. Five votes, no handover.

| Mean bytes; states | 1 | 2 | 3 | 6 |
|---|---|---|---|---|
| Files, 200 million leaves | 3,093 | 6,180 | 9,277 | 18,548 |
| Bundle, 10,000 | 1,044 | 1,413 | 1,780 | 2,789 |
| Bundle, 1 million | 1,264 | 1,859 | 2,441 | 4,085 |
| Bundle, 200 million | 1,507 | 2,343 | 3,166 | 5,537 |
| Bundle, 2 billion | 1,615 | 2,574 | 3,500 | 6,205 |
| 200 million, a tenth of them bound later | 1,639 | 2,613 | 3,565 | 6,358 |
| 200 million, half of them bound later | 2,222 | 3,762 | 5,258 | 9,733 |

So two transfers fit one code, and six do not. Most of the rest is sibling hashes, about 600 B a state, which no encoding
shrinks: random IDs part ways within the first few levels.

## Weighed and not built

| Option | Would give | Why not |
|---|---|---|
| Leave out a spent state's ID, which its opening repeats | 31 B a state | With the next row, three states come to about 2,980 B: still over |
| Drop the network ID and the zeros from the checkpoint | About 90 B | A second form of the header, in every verifier |
| Each SDK repeats lookups until their rounds agree | No new call | The loop would be written in every language, a phone would fetch a checkpoint for each state, and its slow link would straddle rounds more often |
| Replicas prove at a round that the gateway names | No second pass | They keep one snapshot. A pass takes milliseconds of a one-second round |

## What surprised me

Proving again at a later round makes a proof *larger*: the opening holds a hash for every leaf that joined the bucket
since. Sharing the checkpoint saves 563 B a state, and a tree that has doubled costs about 700.

`FuzzBundle` ran 1.6 million inputs in 40 s. It requires every bundle that verifies to be true of the tree, and to have one binary form.
