# Recovering past liars and damage

[Recovering a lost shard](recover.md) says where the leaves come from. This is about what the first design did when a source lied or was damaged.

## The problems

A review of the third release showed four, each with a failing test or script:

- Two liars added a signed spend from another shard's range to a slice, and `recover` archived it.
- One liar stopped a recovery with true rounds that lacked their subtree roots.
- One flipped bit in a base made `recover` refuse. Deleting that base let it succeed, so the archive had all that was needed.
- A new replica's eight scans allocated 2,167 MB at the size that two billion leaves give, of its 2.6 GiB.

## Only what the roots have shown

The command added the seats' leaves to the archive's, and archived them if the roots came out right. But the scan *ignored* leaves that it had no use for, so the roots said nothing of those. The reported case was one of three. Tests for the other two failed on the release as well:

| The leaf is ignored because | Liars could |
|---|---|
| It is outside the shard's range | Add spends |
| Its subtree has a base, or a backup, from a later round | Add, swap or drop spends. The backup's case has no test of its own |
| Its range has since gone to a new shard | The same |

| Option | Verdict |
|---|---|
| Refuse leaves outside the range | Passes the review's test, and leaves the other two |
| Let a slice take the place of the base's leaves of its round | Rejected on paper. A liar could then invent a slice that the honest seats had forgotten, and stop a recovery that the bases alone would have served |
| Collect the tail's rounds from the leaves that gave the roots, and require a slice to equal them | Chosen. It needs no list of the ways in which a leaf can be ignored |

A slice with no right version becomes a gap, and the shard is read again without it. A ceded range is read as of the shard's last slice there.

Rival versions used to cost a whole pass each, with the runs sorted again. They are now tried within each subtree, starting with the last that was right. Reading the code also showed that checking a locked round brought a backup's copy forward to that round, which was not certified. Only a certified round does that now.

## Every question that a liar answers

| Question | The lie | Now |
|---|---|---|
| Rounds from N | Later rounds without roots, which were kept and then never asked for | Only the 64 that were asked for are taken, and a whole one beats a thin one. A restarted replica takes no thin one if there is an archive |
| A slice's spends | Padded, cut, swapped, repeated, reordered | Above |
| The same | Endless | Was already bounded by the header's count of leaves |
| Either | Each answer comes just before the timeout | Below |
| Any | A reply filled with answers that each need a signature check | The last 64 are read. Found by reading; we did not time the attack |
| What a certifier knows | A false round, lock, term or silence | No change. Each is verified, or needs three or five seats |

Seats were asked one after another, so two that took 0.3 s over each page made 40 rounds take 24 s, on a simulated clock. They may take nearly 4 s, and a round at peak has 13 pages.

| Option | Verdict |
|---|---|
| Stop at three seats that agree | Rejected on paper. After restarts there may be only one honest holder |
| A deadline for each question | Rejected on paper. Liars use all of it, for each of hundreds of rounds |
| Ask all at once, and give each seat 2 s in all beyond the fifth answer | Chosen. The same test takes at most 2 s, whatever the delay |

The slow seat may be the only honest holder, so a step that fails after leaving a seat out is repeated with four times the patience. Liars can therefore put off the *error* of a recovery that cannot succeed. They can also make the command hold two more copies of the tail in memory.

## Falling back

A scan hands leaves on before it knows their root, so it cannot start again by itself.

| Option | Verdict |
|---|---|
| Check every subtree, and then read it again | Rejected on paper. It doubles the reading of a sound archive, which is most of a recovery's time |
| Each subtree falls back alone | Rejected on paper. An older base needs older runs, and those hold all subtrees: 256 bad bases would read them 256 times |
| Fill. At the first failure, check the rest, move all that failed back together, and fill again | Chosen |

A wrong root may be the fault of the base or of a run. Going back through a year of bases for a lost run would take days and not help. So the base is first compared with the root of its own round, and is replaced only if it fails.

A lost run is passed over, since only the roots can say whether it was needed. Its leaves come from `spends/` if that has them. Spends do not name their rounds, so the rising stretches of their IDs are taken for the run's last rounds. That is wrong for a run that a quiet shard wrote while catching up, which then fails as before. To be exact, the object would need a new format.

Damaged rounds come from replicas or certifiers, as missing ones did. The old refusal was meant to protect the new replicas, but they ask the same nodes. The test that required a refusal for a damaged base, run or round now requires one for a run whose spends are gone too. A new test requires a recovery past all three.

## Memory

The leaves since a base were read whole and sorted, for each subtree. Falling back to the genesis would have made that four times worse. They are now sorted in pieces of 64 MiB as they are spilled, and merged through 8 MiB of buffers.

| One subtree's scan, with 1.95 million leaves since its base | Allocated | For eight |
|---|---|---|
| Before | 270 MB | 2,167 MB |
| After | 13 MB | 109 MB |

That test has an empty base. By calculation a real one adds up to 28 MB a scan, for the part in hand and the base's end. We did not restore two billion leaves.

## `archive check`

It is the same code, with no nodes to ask. It exits with 1 for damage that a recovery would get past, since the next fault may not be survived; `recoverable` tells the two apart.

An archive that has lost its last objects is a sound archive of an earlier round, and `recover` never goes back. So the check looks for anything that shows a later round: leaves, a base, or the running network. With the network stopped and every series cut at the same round, it cannot tell, and says so.

## The window of loss

| A shard loses every disk while | Outcome |
|---|---|
| An imported genesis is being copied | Closed. `init` writes it as the bases of round 0. Replicas had taken 9 minutes to write 200 million leaves |
| The tree is being copied after a gap, or after `archive set` | Stays. The leaves exist nowhere else until they have been copied |
| The archive lacks a round, and all its honest attesters have restarted | Stays. Closing it needs a synced write of the spends on other machines before each proof. That is in every spend's wait, and 25 MB/s on each seat at peak. A write that nothing waits for is what the archive already is |
| The archive is further behind than the checkers can hold | Stays. Refusing spends would close it, but then five minutes without the archive would stop the network, to guard against losing three disks in that time. An alert pages at a tenth |

A network on many machines with no archive had the widest window of all, by default and with only a warning. `init` now needs `--archive`, which may be `none`.

## What failed

- Our first draft cut the spends off at the first round that the checkers offered, so that no leaf came twice. A liar could then have hidden a run that only `spends/` had. The merge now drops a repeated state.
- Our test of thin rounds passed on the release. Its seats answered for a slice by its round alone, and real ones need its roots.
- The table of damage found one more refusal: a cut header in a chain's last run, whose end is then unknown. It now counts as a gap of one round.
