# Second reading: the chain and generations

A model that wrote none of [the chain](../certified-rosters.md) or [generations](../generations.md) read the code against C1 to C8 and G1 to G6, and against what the search leaves out. It used unit tests and the simulation, and no real processes.

It found no fork, no loss and no false *unspent*. It found five ways to stop or stall, and each has a test that failed first.

## What broke

| What happened | Cause | Mended by |
|---|---|---|
| **Two liars could shut out a seat on intact data,** and then stop the rounds by briefing nobody | A request for admission stays good until its seat changes hands. The last seat of a new network asked just before it was excused, and so did each seat that was later resumed. Only the process that asked survives such a request being chosen, so a liar need only wait for a restart | A seat joins before it asks, and asks only once five intact peers have answered |
| **Entry 1 was never chosen,** if an upgrade caught a handover in flight | The entry names the old committee. The seats took the first five commit votes in order of seat, found that the new key's did not verify, and tried the same five for ever | They take five of the entry's own voters |
| **One liar could keep each newcomer from serving a shard that has a replica down** | A newcomer took on any doubt among its first five briefings, stored it, and handed it to the next. That was so before generations too | For a second it counts only briefings with no doubt |
| A newcomer that took on a doubt was not intact until its next vote | The doubt was confined just after the sync that should have stored it | The order |
| Seed 8300328 paused for 49 s | A seat's fourth admission waited out its minute, beside two liars that attested nothing | The pace yields once there has been no round and no new generation for 10 s. A liar gains a generation only when the last has had that long, and certified nothing |

Three of 25 seeds of the stolen key's theme also failed, with no thief to blame. A roster that reinstated a present key had an empty list where its own copy had none, so it did not say the same as itself.

**A wrong guess.** The first fix also held back a vacant seat. That one cannot be resumed until it is admitted, so two liars that denied being intact kept a moved certifier out for good (seed 55008300005). It asks as before.

**Considered for the first:** that a voter refuse an admission while its seat claims a vote. A liar could then back its own admission before the leader and deny it before the rest, and spoil every honest proposal.

## What held

| What must be true | Why it is |
|---|---|
| No job signs after an install | A note that waited for its check, and a `Commit` that waited for its rounds, are judged again. A vote that waits for its sync is already in the state that a briefing reads |
| A briefing is later than all that its sender signed in the old generation | The entry changes on the loop, and the generation is in the ballot file before the answer leaves |
| A crash at any step of G6 is only one more wipe | The mark of restored data is written before the ballot file, and removed last |
| A mark that lapses with its key is never forgotten | Each path that reads a record first notices the new roster. The stamp waits for all that was believed |
| A number is admitted once | It is drawn anew for each holder, and the briefings are counted afresh |
| A backup of an earlier incarnation grants no rival | Its claim and a peer's are compared, so the term is contested |
| Five answers of two generations never add up | Statuses, prepare and lock votes, grants, notes and suspensions name theirs. *Heard*, honouring and tenure start their clocks afresh. Dues and receipts decide no binding |
| A chain cannot leave out a link, or start from strangers | Each entry names its voters, and honest seats commit only to one that names the true ones |
| A handover among entry 1's votes forks nothing | Lock votes count only from a connection, which a seat whose roster has the replacement does not give the old key |
| Rounds that are carried into a new generation are judged again | They go through `Prepare` in the new ballot, on a base that its own statuses justify |

## Changes to the simulation

Two were read for looseness. Waiting out a paced seat's minute, and giving `resume` when two liars brief nobody, both follow limits that the guarantees state, and neither touches a check of safety. The planted bug `ready-seat-passes-for-recovered` had been removed as missed. A unit test catches it, so it is back.

## Leads that were not followed

None has a test.

- **A request can still outlive its process.** A seat that asks beside five peers which claim to be intact, and is then resumed or put back on its own disk, leaves one. It is then as if that seat had been wiped later.
- **A moved seat's old instance votes in the chain with no lease.** For a seat that has missed both that move and a replacement, it is as good as the second retired key of `TestLimits`.
- **Two copies of one instance** keep their votes apart, but both hold leases. One that has not heard of the other's admission still confirms lookups.
- **A rival claim in a briefing is not verified.** If a dead shard's last term has no mark, a liar can keep a newcomer unstamped until that shard is back or recovered. It votes meanwhile, but briefs nobody.
- **Entry 1 may have an older roster than some replicas obey,** if five seats had missed it when the earlier release stopped. A split that was logged under it would then have no roster.
- **Seats that are all restored and resumed may choose a rival of an entry** that only the operator's folder or a silent node has. The higher then wins, and nothing reports it.
