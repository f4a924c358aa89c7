# What replicas and seats cost

**The problem.** At f235dad6 the servers took [0.77 of the seventh release's time](where-the-time-goes.md#after-five-seats-witnesses-as-evidence-and-leaner-gateways) for a spend on one shard, and 0.84 on twelve. The aims are 0.65 and 0.70. Replicas and seats were four fifths of it.

**The result.** Nine changes take **8 to 11%** off all servers' time, with no change to what is checked, signed or sent. None gives over 6% alone, as the profile is flat.

## Method

Two networks ran at once, on the same four virtual cores of a crowded Emerald Rapids, with the archive on and a real disk. A pair's difference is good to about 2%, while the level drifts by a third. "AVX2" is that machine with `GODEBUG=cpu.avx512f=off`, and not a Zen 3.

- *Heavy* is one shard and one gateway at 7,000 a second, with rounds of 4 s. Long rounds give a few cores the batches of a higher rate.
- *Light* is two shards and four gateways at 3,000 a second. Small messages are most of its cost, as on twelve shards.

| µs a spend: f235dad6, and with all nine | IFMA | AVX2 |
|---|---|---|
| Heavy | 126, 116; 134, 124 | 170, 152; 169, 152 |
| Light | 422, 376; 397, 364 | 486, 430; 461, 415 |

## Where the time went, and the limits

From profiles of every node at f235dad6, at 150,000 a second on two billion leaves in four sites, with IFMA. The limits are calculated.

| µs a spend | Seats | Leaders | Followers | The limit | How it is counted |
|---|--:|--:|--:|--:|---|
| Owners' signatures | 14 | 3 | 7 | 9 | Six checks of 1.1, and the square roots on the leader and three far seats |
| Building, checking and folding the tree | 13 | 9 | 13 | 11 | About 60 blocks of SHA-256 at 20 ns on six nodes, half that on two, and three replicas' misses of the cache |
| Proofs, lookups and their reads | | 10 | 5 | 4 | 1.3 paths through the tree, and a read for each old state |
| Links | 6 | 9 | 6 | 7 | 5.5 KB encrypted, copied twice and decrypted |
| Disks and the leaf store | 5 | 1 | 3 | 3 | 6 KB copied and summed |
| The loop and the scheduler | 4 | 6 | 6 | 2 | One wake-up for each message |
| **All** | **43** | **39** | **40** | **36** | |

No function had over 7% of it, but the one that makes all system calls.

## What was kept

| Change | Gain by itself | Measured on |
|---|---|---|
| Signatures in floating point, without IFMA | 4.01 µs a check to 3.50, and 6.9 to 6.0 with square roots, in three runs each. All servers −4.8 and −2.4% | Batches of 2,048; heavy |
| The program's code in huge pages | −6.1, −5.8, −0.5 and −5.3% | Light |
| Usual messages skip the CBOR library | −2.8, −3.7 and −2.8%. Encoding and decoding fell from 23 µs to 12 | Light |
| A small message is handled and answered by the thread that read it | −3.6, −1.0, +0.1 and −1.6% | Light |
| A follower does not hash the old tree | A replay takes 10 to 15% less on 4M leaves, and 17 to 21% on a billion. That is 0.6 and 2 µs a spend, with the next row | `BenchmarkRound`, three runs on each path |
| A walk takes an unbranched stretch in a loop | A check takes 2 to 9% less on a billion leaves, and no less on 4M | The same |
| The second block of a node's hash comes from a table, without AVX-512 | A check takes 10 to 12% less on a billion leaves, and 7 to 13% on 4M | The same |
| Seats write their evidence past the kernel's cache, and spends are read in place | 2.1 µs a spend to 1.2; 0.5 µs in the seats | One profile of a pair |

### Floating point

AVX2 multiplies integers of only 32 bits. But two fused multiply-adds give the high and the low half of a product of 43-bit numbers exactly, so a number needs six parts and not ten. Sums then need no carry before they are multiplied. An addition of points fell from about 2,000 arithmetic instructions to 1,300, and its time by 29%. The generator follows each part's bound, and refuses to emit anything that could round unseen.

[An earlier estimate](less-work.md#signatures-with-avx2) had a quarter, and gave up on the bounds. Five parts of 51 bits are indeed too tight: five products already leave the range in which the high halves add up exactly. Six leave just enough, with the widest column at over nine tenths of its range.

Only a batch's sum and the square roots use it. To convert for each operation would cost half the gain, and the rest of the package is a small part of the time.

The first bounds were too narrow for a converted element, by 0.4% of one part. Every test of signatures passed all the same. Only the new test at the bounds found it, and nothing would have been rounded.

### Huge pages for code

A node that wakes for one message finds its caches cold, and that includes the processor's table of addresses. So it asks the kernel to collapse its 26 MB of code and constants. That needs a kernel with huge pages for files. On one shard at 5,000 a second, and against a fresh copy of the old program, the gain was only 0.7 and 1.7%. I guessed that the kernel gives such a copy huge pages unasked, but it had none. So the gain depends on the layout, or on [where a file's pages happen to lie](cheaper-checks.md#wrong-guesses).

### The shortcut past CBOR

The library took 5% of a light network, mostly to look types up and to copy each hash a byte at a time. A format of our own would have been shorter, but a new field would then need a new protocol, and every simulated link would carry other sizes. So the shortcut writes the same bytes, and reads only what it would have written. All else goes to the library, and a test compares the two on every kind of message.

### One thread for a message

[Running the handler on the reader's thread](the-cost-of-one-more-spend.md#what-was-not-kept) had saved nothing, because the answer still woke a writer. Both must go. It is still the least gain here for its risk. Crowded cores are cheap to wake, so idle ones should show more, but that was not measured apart. A sender writes only to a link that has been quiet for 0.2 ms, so a burst still shares its system calls.

The loop's turn was first a mutex. A goroutine that waits for one stops the clock of `synctest`, so it is a channel.

### A follower's replay

Replicas hash the old tree to notice damaged memory. But the new root covers all that a walk reads, so a follower that reaches the certified root has checked it too. Only if it does not is the old tree hashed, to tell damage from a wrong log. A leader has no root to aim at, and hashes both.

## What did not help

| Trial | Result |
|---|---|
| Prefetching a seat's spends, which it takes in the order of their IDs | None |
| Prefetching a link's table of siblings | 0.1 µs |

## Worked out, and not built

| Idea | Gain, calculated | Why not |
|---|---|---|
| The leader sends its sixteen partial sums, for coefficients hashed from the batch. A seat tests them with secret weights, so each point needs 144 bits, where a key now needs 253 | 3.6 additions a signature for 5.2: about 4 µs without IFMA, and 1 with | It is new cryptography in the check that guards the money. And a leader's batch is not its entry, which leaves out spent states |
| Windows of nine bits, and coefficients with 12 digits in 24 places | 9% of a sum, or 1.4 µs without IFMA | It changes the argument for soundness, for 1% |
| Additions of affine points, with a shared inversion | A fifth of the products, and half of that lost on conversions | It has exceptional cases, which Edwards curves lack |
| A seat remembers the nodes of a round's earlier steps | A tenth of its hashing, less the lookups | |
| Longer naps for Go's monitor thread, which is a third of all sleeps | 1 to 2% on many shards | It is what frees a one-threaded node while a sync waits |
| A follower's first reading of the archive skips the root, if the sums agree | Half a core, in the minutes after a start | A base and a store that are wrong alike would pass |

## Wrong guesses

- **Mispredicted sides are much of a walk.** [This was wrong before](replica-cycles.md#wrong-guesses), and I guessed it again from the large network's profile. Hashing is 57 to 66% of a check.
- **The collector and fresh memory are a large cost.** Collecting took 0.4%, and allocating 4%, of which no caller had over a tenth.
- **Something large hides in a wide network's wake-ups.** A count of context switches found only messages, syncs and the monitor thread.

## What stands in the way

Without IFMA, signatures are still a third of the replicas' and seats' time, and over half of that is one kernel. The hashes are fixed by the formats. Half the release's time needs fewer than five checks, which gives up a margin of safety, or fewer steps in a round, which lengthens the wait.

**After each start, every replica reads the whole archive back,** and hashes its own leaves to compare. That takes 0.75 of a core for a shard without AVX-512, for five minutes at 200M leaves. So a short run on a large tree counts about 8 µs a spend at 90,000 a second that a settled network does not pay.
