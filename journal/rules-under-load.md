# Simulating load, and taking each rule away

**Decision.** `test/sim/load` runs the real request machine, gateway admission, dispatcher, replicas and certifiers on finite processors and links, against targets for goodput and waits.
`test/planted` takes away each rule of flow and of the lead, and names what must then fail. Eleven rules that nothing missed were deleted, and review brought two of them back.

## The problem

In the first simulation work takes no time in proportion to its size, and there is neither a real client nor a gateway's admission. Eighteen rules could be switched off together with every
default seed passing. On real processes a surge takes minutes and a quiet machine, and two runs differ by a quarter. So each incident got a rule, and none was ever removed.

## Choices

| Question | Choice |
|---|---|
| How to afford 150,000 spends a second | One spend stands for 128. Scaling only its cost would not do: the smallest window is 512 spends, which would be a third of a second's traffic. So the build divides the product's counts too, by name, through `go build -overlay`. Time is not scaled |
| How to know what a job costs | The same build counts signatures, inserts, checks and proofs where they happen. Messages alone cannot tell a refused spend from a screened one, or show a follower's work |
| A theme of the first simulation, or a second package | A second. The first hashes a naive tree for every step, and needs real signatures. Its clients hang up and ask the wrong replica on purpose, so they stay too |
| The gateway's goroutines | Queues stand in for them, and about 30 lines repeat the intake. A fake clock under the real ones would not replay from a seed |
| When a rule counts as needed | Two seeds of three pass with it, and miss a target without. Any change sends a run another way, so one miss may be chance |

The costs were set once, from the cores that each role takes at the peak. They come to 107 µs a spend, where 100 to 127 are measured. The first run showed what real processes had:
refusals between the spells of a slow committee, two moves of the lead in each surge, and 12 s of proofs in a gateway's sockets with nothing refused.
A run takes 2 to 11 s, and not the one second that was the aim. Its profile is flat.

It has no datagrams, single calls, garbage collector or bounded transport queues, and its tree is small. So a killed replica is ready at once, and most old states are cached.

## The count

| | 117731d | Now |
|---|---|---|
| Places that refuse a spend or lookup for overload, in the shard and the dispatcher | 10 | 8 |
| Triggers that end a term: the log's, the policy's, and shutdown or reload | 8 + 6 + 2 | 7 + 3 + 2 |
| Constants of elections | 17 | 15 |
| Constants of a shard's flow and lead | 56 | 78 |
| Constants of a gateway's admission | 11 | 28 |

**There are fewer refusals and triggers, but not fewer rules in all.** The lead now covers room and reach, gateways refuse for a shard, and a gateway finds its link's rate. Each brought constants of its own.

| Rules that are taken away in turn | Missed by a target or theme | By a test of whole nodes | Only by a test that restates them |
|---|---|---|---|
| A shard's admission, and the dispatcher | 7 | 8 | 6 |
| The window and the schedule | 5 | 6 | 1 |
| A gateway's admission, and the client | 6 | 2 | 0 |
| The lead | 9 | 16 | 4 |
| Elections | 0 | 13 | 0 |

## What was deleted

**Standing aside in an election did harm.** A replica that granted a pre-vote waited for that rival. Mean time without a leader, over 30 seeds of five replicas:

| | As it was | With no standing aside | With no patience | With no tie-break |
|---|---|---|---|---|
| Links of 40 to 60 ms | 601 ms | 601 | 601 | 2,145 |
| Links of 1 to 120 ms | 774 | 814 | 774 | 1,694 |
| The first rival is deaf | 2,354 | 91 | No leader in 20 s | 2,533 |
| It reaches no certifier | 1,891 | 91 | 1,891 | 2,389 |

Patience and the tie-break looked essential, but only undid that rule: without it, the tie-break moved no mean by more than 50 ms. So did the rest of a leader that hears no majority.
All four went, and so did giving up on a leader that is seen to campaign, which changed no figure.

These six moved no target, and failed no test of whole nodes: forgetting a low window after 5 s; a step's age outlasting its loss; the times of the last two last steps; forgetting those in an outage;
credit for a bucket that opens; and a bound on how long a closed round waits for a backlog.

## A second reading

A reader who had not made the deletions tried to bring the incidents back, with and without the eleven rules. Times are simulated.

| Attempt | With the rules | Without |
|---|---|---|
| A bare majority of three or five, on fixed links of 1 to 100 ms, 20 seeds. Worst time to replace a dead or sick leader | 1.2 s | 1.2 s |
| The same, with a leader that is deaf to its peers | 2.8 s | 2.8 s |
| The committee is away for 3 s. The accepted spends are answered after | 1.0 s | 1.0 s |
| Then 7 s of a trickle, and 4,000 spends a second for 2 s | Not run | All certified |
| Every leader's slices arrive 300 or 700 ms late, at 100 spends a second for 15 s | All certified | All certified |
| **They arrive 1.2 s late** | **All 1,500 certified, in one new term** | **None certified, in four** |

**Deleting the times of the last steps was wrong.** Probes do not show such a delay. Each step is lost before it lands, so the window learns no overhead, and no leader builds for a later round.
Putting back those times and their forgetting in an outage certifies all 1,500. Both are back. `TestAMoveThatDidNotHelpIsNotRepeated` then saw the lead move once too often: the new leader was in time for 21 pulses, only because it refused the flood, and so its move counted as a help. A pulse in a surge now proves nothing.

The tests that were removed only restated their rules. Nothing was aimed at a step's age, a bucket's first credit or the bound on catching up.

## Wrong guesses

- **That batches of signatures need not shrink.** No scenario missed that. But with every job at 150 ms the leader then took 30,000 spends at once, and rounds stopped at their deadline. It stays.
- **That rules which are useless one by one can all go.** Without the bound on catching up, or without a last round's spends ignoring the window, that same test passed. Without both, 2,269 spends expired. The second stays.
- **That five scenarios would be enough.** Only 6 of the first 40 or so rules made one of them miss a target. Many rules matter only in light traffic, at ten times the capacity, or over minutes.

## What is left

These stay on the strength of a unit test. The first three came from runs on real processes or of scenarios that are still open: see [floods](shard-floods.md).

- The floor under the window, the pace of the latest step, and excusing a queue that the committee caused.
- The wait for screening, the shorter wait in a flood, telling followers of a flood, and proofs waiting for full links.
- The lead's costs for a split's replicas, an unfit log and a term that cannot start; and preferring a machine with no other leader.
- [Six more](planted-bugs-that-were-missed.md#nine-rules-of-flow-and-of-the-lead), and then [three](planted-bugs-after-the-redesigns.md#five-rules-of-flow), whose scenarios and tests of whole nodes later came to pass without them.

No test was found that misses the pacing of proofs, or the excuse for a leader that waits for a split. The rules for datagrams, a gateway's link and disk reads are not in the list.

| Open scenario, seed 1 | Figures | Target |
|---|---|---|
| Twice and four times the capacity, all on one machine | 78% and 74% certified; waits of 5.7 and 8 s; refusals' p99 1.8 and 2.6 s; 2% and 13% of questions refused | 90%; 5 s; 0.2 s; none |
| Four times, at a gateway on one core | 85%; 5.3 s; 0.85 s | The same |
| A leader that runs a quarter of the time | p99 2.0 s | 1.5 s |
| 150,000 old lookups a second at a shard on one core | 43% of 15,000 spends a second certified, and 20% still refused 3 s later | Half; none |
| Every disk of a shard hangs | In two seeds of three, 0.2% of the spends sent 5 s or more later are lost | None |

A split under a committee that takes 3 s uses seven of a spend's rounds, so a follower takes the lead from a healthy leader. Nothing expired.
