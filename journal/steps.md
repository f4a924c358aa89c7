# Building a round while it is open

**Decision.** A leader builds its slice in about five steps, and the certifiers check each as it comes. The close has only the last
twenty-fifth of a round to do. [overload.md](overload.md) is about how the steps are paced.

## The problem

With one-second rounds the p99 cannot be under about 990 ms. It was 1,203 ms on one machine and 1,362 on 64, and the phase metrics
put nearly all the excess between the close and five certifiers holding the slice: 130 ms to build and 38 to check on one machine,
and 60 MB arriving at each certifier on many. For the other three quarters of each second those cores and links were idle.

The same burst was behind the one known bug. A slice fits only its own round, so a leader whose burst outlasted the sequencer's
patience lost all of it, and had a larger one to send next time.

## Options

| Option | Saves | Why not |
|---|---|---|
| Shorter rounds | All of it: 324 ms at `--round 250ms` | Rounds must be one second |
| Send each slice to only five certifiers | Two sevenths of the leader's bytes | A slow or lying one among the five then costs time. Not built |
| Send an early witness, and the final one as a difference from it | Most of the bytes after the close, with no change to the verifier | The leader builds twice, and all the hashing stays after the close. Not built |
| Send a missed slice's witness once, and date it again: the old tree does not depend on the round | The waste in overload | Nothing in ordinary rounds. Not built |
| Steps, opening any bucket that an earlier step touched | As below | By estimate 850 more reads a round at 200M leaves, in the build; on a small tree, nearly every bucket. IDs can be ground to it |
| **Steps, giving each bucket without the round's earlier leaves** | 96% of the work after the close | Chosen |

The difficulty is that a bucket chains a round's leaves in ID order, so that the root is a function of the set. A later step may have
to put a leaf *before* an earlier step's, and a chain cannot be unwound. But the certifier has the earlier leaves already. So the
witness gives the chain from before them, and the verifier extends it twice: with the earlier leaves, which must give the previous
step's root, and with all of them in order. No stored or signed format changed, followers still replay a round in one go, and the
model tests compare the two.

For the builder, stacking one overlay for each step would have made every later walk and every proof cross five layers. Copying the
layer at each step would have put 45 MB of copying back after the close. A step's records are instead appended to the draft's arena, and
point into it wherever they changed nothing. Only the sorted list of leaves is copied.

Small steps share fewer paths. The extra cost is 32 B and two hashes for each bit of entropy in the steps' shares, so they halve the
time to the close (1.9 bits) and are not equal (4.6 bits for a last step of the same size). Measured, five steps cost 18% more bytes and
40% more hashing than one: [witness.md](../docs/reference/witness.md).

## Results

| Setting | Before (fc66d87) | After |
|---|---|---|
| 17 machines, 2 shards, 100,000/s, one 15 s run each (f60017f) | p99 1,170 ms | 1,032 ms |
| One Zen 5 machine, 200M leaves, 150,000/s; three runs each, alternately (3addbc9) | 1,116 to 1,132 ms | 1,029 to 1,037 ms |
| The same, with certification at 1.5 s | 2,514 ms | 2,565 ms |
| The same, offered 600,000/s | 263,000, 265,000 and 207,000/s certified | 234,000, 247,000 and 250,000/s |
| 64 machines, 150,000/s as single calls | 1,362 ms | [1,080](../docs/reference/scaling.md) |
| The same, 400,000/s | 1,659 ms | 1,080 |
| A Zen 3 without AVX-512, offered 150,000/s, far past what it can do; three runs each, alternately (ed13c32) | 72,000, 81,000 and 86,000/s certified | 70,000, 80,000 and 82,000/s |
| The same, on a noisier day (fdce556) | 63,000, 78,000 and 59,000/s | 61,000, 69,000 and 67,000/s |
| That machine at 45,000/s, in those runs | 2% refused; p99 1,124 and 1,582 ms | 1,172, 1,129 and 1,802 ms |

The overloads are the price: where cores bind, the extra hashing costs 3 to 6% of capacity by the medians of two sets, and nothing by the third. That is inside the spread of those runs. Slow certification is 50 ms slower, perhaps because proofs are then made while a step is built; I did not profile it. With one shard on the shared Zen 3, the noise hid any gain in p99.

Steps also made two things needless, and they are gone: the pause in the stream of spends at each close, and the throttle that cut the
admitted rate when rounds were late.

## Upgrading

The manual promises upgrades without a stop, certifiers first. A slice of one step is byte for byte what it was, with zeros in the new fields, so
a new certifier takes an old leader's. It reports a step only when the part asks it to, since an old leader hangs up on a message that it does not know.

## Wrong guesses

- I expected the tree to be the hard part and the pacing easy. The tree passed the model tests at the first run, and an
  [independent review](reviews/review-steps.md) found no hole in it. The pacing took seven versions.
- I meant steps to replace the sequencer's long waits and bookings altogether, since a leader now sizes its own slice. That is true only
  of lateness that shrinks with the slice. The review showed a shard 600 ms from the committee starving.
