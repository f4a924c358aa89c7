# Hashing the tree sixteen messages at a time

## The problem

Checking one insert at 200M leaves takes about 41 SHA-256 blocks, by count: two trees' worth of about six nodes, two buckets, a leaf, a link, and a share of the splits. Seven certifiers and three replicas do that for every spend, on the path from a round's close to its proofs. `crypto/sha256` takes 150 to 170 ns for a 65-byte node here, with the SHA instructions.

## What we built

The walk hashes nothing. It records what it wants in a plan, and gets back an index into a table of hashes. The plan then runs in waves that have no dependencies inside them: leaves, each step of all chains, buckets by length, nodes by depth. One subtree is one plan, about 600 inserts, so the table stays in the second-level cache.

Two kernels, generated with avo, hash sixteen messages in the lanes of AVX-512 registers. One gathers pairs straight from the table, so a node costs a 12-byte job and no message buffer. The other takes padded messages.

Operands are read from the table, where we first thought of writing each digest into its parent's message. A split uses each old leaf's hash in two chains, and the builder needs every node's hash afterwards; the table gives both for nothing.

| At 200M leaves, busy 2.3 GHz Xeon | crypto/sha256 | AVX-512 |
|---|---|---|
| A node, in a wide wave | about 170 ns | 45 ns |
| Checking a witness, an insert | 3.39 µs | 1.25 µs |
| Fork, an insert | 5.08 µs | 2.67 µs |
| Loading, a leaf | 397 ns | 162 ns |

The estimate had been 20 to 25 ns a block, and it is 22. A kernel call costs about 800 ns however many lanes have work, so waves of fewer than five go to `crypto/sha256`. Loading misses its aim of 150 ns a leaf by a little: it measured 152 to 162.

Both paths stay in the code, and the tests compare each with the plain hash functions at every wave width up to 199.

## Not done

One bucket's chain is serial, so checking a single bucket read gains only on its leaves: about 14 µs a bucket in the profile. Offers from the leader are checked 32 buckets to a plan for that reason. Most of a node's second block is constant, and folding that into the kernel would save about 3% of its instructions; we left it. There is no kernel for arm64. One for the SHA extensions [came later](less-work.md#hashing).
