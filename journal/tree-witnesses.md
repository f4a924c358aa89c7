# Witnesses and audits

## One insert code

A builder and a checker that are written apart will one day disagree, and the shard then stops. We could have shared a generic walk over two kinds of storage. Instead a replica *writes the witness* from its memory, runs the certifier's walk over those bytes, and stores the records that the walk reports. Followers do the same and throw the bytes away. Loading a tree and serving an audit use the same walk's bucket builder.

The builder thereby hashes the old tree too, which it does not need: about 17 of 41 blocks, or 0.4 µs an insert by estimate. We kept that on purpose. It compares every record that a round builds on with the parent's root, so a flipped bit in memory, or in a bucket read for a split, becomes a damage error for one subtree. Without it, a leader would send a witness that every certifier refuses, round after round.

## A clash opens the whole bucket

The starting design had three forms of bucket: closed, fully shown for a split, and a partial opening for a tag clash. We dropped the third. Clashes are 0.07% of inserts, so by arithmetic it would save under 2 bytes of the measured 352. It does not improve the worst case either: an ID ground to overflow a bucket shows the whole bucket anyway, and is cheaper to find than a clash. The verifier loses its subtlest rule, and the prover needs no hashing to open a bucket. State proofs keep the partial opening, where it matters.

## Audits in pages, with no state

A replica must serve an audit one request at a time, in bounded memory, and the next request may go to another replica or shard.

A single pre-order witness cut into pages does not allow that. To write a node marker near the top, the prover must know that the *old* tree has a node there, which may take a scan of the whole subtree. And from an empty genesis, one old bucket receives a whole subtree of new leaves.

So an audit is a row of independent pieces of at most 4,096 leaves, which the verifier joins from the bottom up. A piece that holds more old leaves than a bucket can is certainly a position of the old tree, and gets an ordinary witness. Any other shows all its leaves, and the verifier decides whether they and their neighbours make one bucket. The cursor is a full ID, not a 16-bit prefix, because ground IDs can make one prefix larger than a page; a test does so.

## What it costs

The prover works from stored leaves, at 164 to 178 ns a leaf scanned on a busy machine. It skips subtrees whose roots did not change, but at peak all change in every round. An audit of one round at 200M leaves therefore takes about 35 core-seconds and reads the whole store, the same as an audit of a million rounds. Following a busy network round by round cannot be done this way. A round's witness for one subtree is byte for byte what an audit piece needs, so keeping the last few on disk would do it, at 53 MB a round. That is not built.
