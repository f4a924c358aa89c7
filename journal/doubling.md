# One roster doubles the shards, and a split can be called off

## The problem

Shards fill together, so they all need splitting at once. Each split took the offline key, and had to end before the next was signed: 248 in series from 8 shards to 256. A split onto the wrong machines could not be taken back, and blocked all others.

## Whose turn it is

The options were weighed on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| The command releases each split | It needs the key, and must keep running for hours |
| The sequencer hands out turns | One more thing to pass to its successor |
| All copy at once | 384 copies of 144 GB would share the links that carry the rounds |
| **The lowest new shard that the certified cut lacks** | Every node has the roster and the cut. Nothing is stored, so a crash loses nothing |

A queued replica follows the rounds, and copies nothing. It counts as ready, or `status --require all` would block patching for hours, and `move` would never end. The cost is that a split whose replicas are not started holds up the rest.

The command names the count, `--to 8`. "Double" run twice would double twice, which [single splits needed a file to prevent](bugs/resumed-split-splits-again.md).

## Calling off

No survey can show that a split has not begun: its entry may be logged a moment later.

| Who decides the race | |
|---|---|
| The old shard's log, with an entry that forbids the split | That entry must outlive trimming and copies, for any later leader with an old roster |
| The seats refuse, and a logged entry still binds | The old shard could never be certified past it |
| **The certified cut** | Built |

Replicas already took their range from the certified round, and never from the entry. So a leader whose roster calls the split off offers the same cut with no split, and its follower signs that. It admits spends for the range again only after that round, since the split may have been prepared already.

The command signs two rosters. The first forbids the split, and leaves the new replicas running. A seat votes for a split only within three rounds of its newest, [as for a handover](bugs/cancel-with-a-held-back-handover.md). So four rounds after five seats have that roster, the cut is final. The second roster drops the replicas, or keeps the shard if it was born.

Two things were found by reading. New replicas could sequence, so the command also waited until five seats' locks named none of them. That [proved unsafe](bugs/late-cancel-revives-a-moved-certifier.md), and they now wait for their split. And a dropped number is kept for ever: a node may skip any versions, and an old log may hold the entry.

## Seats that forget the calling off

Two liars, two seats that missed both rosters and one that was restored make five. With a sequencer and a parent on old rosters too, they certified a dropped shard, whose range was then frozen (`TestADroppedShardIsNotBornOfOldRosters`).

| Option | Verdict |
|---|---|
| The header records it | Clients verify headers, so their form is fixed |
| A restored seat votes for no split until five intact peers have answered | It cannot tell this case from two dead seats, so those would stop a true split |
| The record lists the cancelled shards | A stolen key could ban numbers for ever |
| **The record names a roster**, by its operator's key and version | Built. A network that has called nothing off sends nothing more |

A sequencer that lacks that roster seals no split, and passes the name on. A restored seat stays unsure until it has the roster. So five sure seats include an honest one that has it, and its promise says so. A sequencer that cannot count five such seats reads every holder, as it already did beside an unsure one. One that can needs no name but its own, which sheds any that a thief made up.

The command now counts its five seats only after a round with that name is certified. A seat that was restored earlier could have become sure without the roster. That adds about four rounds to `split --cancel`.

## Results

- In 200 seeds of the simulation, 197 cancellations won and 82 came too late for a split. Its first run failed every seed: a queued replica said that it was ready at round 0.
- Thirty seeds missed one planted bug, in which the range stays shut. A direct test catches it.
- On real processes with 2M leaves and 1,000 spends a second, 4 shards became 8 in 9.5 s. Four more were then queued and called off, with the command killed at eight steps. All 45,000 spends were certified, and no promise was broken. With up to 47 processes on three cores, p99 was 6.3 s.
- At 5,000 a second those cores were overloaded: 186 of 375,000 were refused, and no promise was broken. At 2,000, with no calling off, p99 was 1.15 s before, 2.04 s during and 1.34 s after.

## Left

A shard whose leader has logged the split and lacks the first roster waits until it has it. Beyond the fault model, as with three seats on snapshots, a dropped shard can still be born, and [a rotation lists it again](reviews/switches-and-doubling.md#limits-that-remain).

## An offer that outlived its split

A leader tested for a cancellation only when it built a step. If the roster came later, it sent the old offer again and again, the sequencer rejected it, and all rounds waited for 7 to 20 s. Two readers had missed that. The theme of missed rosters found it in 4 of 760 seeds. The leader now tests at each offer, and has its followers cosign the new form.
