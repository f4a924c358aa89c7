# A new leader's backlog, and a sick leader that stays

**Decision.** A new leader asks each seat which inherited entries it lacks, and sends those a step ahead of their use. A seat checks what steps wait for before anything newer. A new leader is not judged by its throughput for 4 s. A leader whose rounds hold a quarter less than usual is never excused as saturated. [Moves in a surge](no-outage-in-a-surge.md) had another cause.

## The problem

The third run at full size had bad hosts: ten machines lost 35 to 60% of their cores. The older program did no better there, but the logs showed three faults of our own.

1. **After a switch of programs, rounds took almost nothing for 5 s,** and a million spends were refused. Leaders were back in about a second. One needed some 5 s for the 16,700 spends that it had inherited, in steps of 128 to 512 ms. Seats asked for an earlier term's entries only when a step named them, and then checked them behind all that the gateways had saved up. So every step was late, whatever its size, and the window shrank to its least. The oldest spends used up their rounds, admission closed, and followers took six shards' leads.
2. **After the loss of a site, a new leader yielded as *late* 1.1 s into its term.** It is excused while it catches up, unless it gets less through than before. That measure starts at zero and needs two seconds to rise.
3. **A leader that had lost 60% of its cores kept the lead for 38 s,** half of them beside a healthy follower, and its shard refused 256,000 spends. A shard that refuses spends and gets half its usual rate through counted as saturated, and that rate fades to the sick leader's own.

## The first try

Commit 59406026 sent a seat all the later inherited entries as soon as it asked for one. On narrow links those kept the first steps off the link, and the lead moved again and again: `TestAMoveThatDidNotHelpIsNotRepeated` failed, and it was taken back. It also left the first ask on the critical path, and sent entries that the seat had.

One question at the term's start costs no time, as its answer comes while the first step is built. The window then paces the entries, so there is no new rate to choose. That test passes unchanged.

## Where the time goes when a site is lost

The simulated layout is that of `four-rough-sites`, at 150,000 spends a second, with the sequencer's site cut off. Its seats are two thirds busy before the loss. The real processes had four shards and 4,000 spends a second on five cores, in `test/faults --sites`. There the cut's moment is inferred from the silence that starts an election.

| ms after the cut | Simulated, two seeds | Real, one run | The limit |
|---|--:|--:|--:|
| A follower finds the leader silent | 370 to 390 | 350 | 350, by choice |
| A new sequencer has the lease | 630 to 650 | 490 | About 480 |
| A new leader begins its term, with its tail read | 580 to 750 | 570 | About 500: five round trips more |
| The cut-off gateway sends its clients away | 1,000 | 880 | 750, by choice |
| The first round is sealed | 1,130 to 1,150 | | About 700 |
| The new leaders have no backlog | 2,700 to 2,900 | | About 1,300 |
| The longest wait | 3,550 to 3,580 | 2,330, but for five phones | |

Detection and election are near their limits. **The rest is the seats' cores.** With two seats gone, a reserve must check over a second of every shard's spends while new ones come, and all five are full for that long. Steps that miss the first round are built and checked again. The spends that wait over 3 s are those that just miss the round at 2 s, as the next is a whole second later.

## Each change

Cells are the share of 12 s of spends that waited over 3 s, in %. Small changes move a seed by chance, as the third row shows, so only the sums mean much. None was refused.

| | Seeds 1, 5 and 9 | Seven more seeds, summed | Longest wait of all, s |
|---|---|--:|--:|
| Before | 2.67, 0.01, 1.70 | | 4.27 |
| Inherited entries go a step ahead, and are checked oldest first | 0.05, 0, 0 | | 3.56 |
| The rules for the lead, and other work of the same day | 1.16, 0, 0.53 | 0.08 | 3.58 |
| A seat checks awaited signatures first, across shards | 0.03, 0, 0 | 0.14 | 3.57 |
| And a new leader's window starts with its predecessor's floor (dropped) | 0.03, 0, 0 | 0.27 | 3.59 |

So the mark of 0.1% is met on nine seeds of ten, and every spend is within 3 s on eight. The other three sites' losses had a longest wait of 2.3 to 2.4 s before any change.

With every replica and seat killed and started 0.4 s later, as in a switch, 0 to 3.9% were refused on five seeds, and the longest wait was 4.9 to 7.1 s. The seats' order alone brought that down from 0 to 7.4%. Those seats need seconds for the backlog in any order.

For the third fault, all of a shard's replicas were left 0.45 cores, and the followers got theirs back after 8 s. The lead never went to them in the 17 s that followed. With the rule of 59406026, which is back, it did on two seeds of three, after about 10 s. It is that slow because the lead had just moved once, and a leader that has not yet kept up after a move is excused.

## Five phones that waited for the heal

On real processes, five spends by datagram waited 12 s. They were sent in the last 350 ms before the cut, through the gateway that was then cut off. An isolated gateway ended the spends that it had accepted, and kept those that were only marked for 30 s. Its streams end anyway, and most phones ask a second gateway once the first is late. We infer that these five had no budget left for that. It now ends them all: `TestAnIsolatedGatewayEndsASpendThatIsOnlyMarked`. That first fix missed networks with no sites, where a gateway is never called isolated, and phones and streams waited 13 s. One rule now serves both: a logged spend ends as unknown once its gateway hears neither its shard nor five certifiers.

## Two flaws in the simulation

The figures above were made with both patched, and the scenarios still have them.

- It does not scale the seats' batch of 1,024 signatures, so one batch stands for 131,000. Seats then check nothing until a step comes, in jobs of 0.4 s, which hides these gains.
- It charges each disk read as 128, even of a certified round. When a site comes back and its replicas fetch rounds, the seats seem to spend 13 core-seconds on that, and a quarter of the next spends are refused. We first took this for the refusals that had followed the real heal.

## Left

- A new sequencer's second round closes as its first is sealed, and the extra round 150 ms later, so both take little of a backlog. Spacing them by half a round was not tried.
- In a step from idle to 300,000 a second on many machines, one leader of twelve had lost a fifth of its cores. It refused 80,000 spends and kept the lead beside an idle follower, since a rise in the load excuses a leader. [The other shards now show](a-shorter-tail.md#a-leader-that-is-short-of-cores) that the load is not the cause.

## A spend that is sent as its shard dies, in short rounds

In rounds of 250 ms, a checker saw such spends end *unknown*, with their proofs up to 15 s late. This is traced from its summary and the code, and not replayed.

The gateway reported the expiry on time, 3.2 s after the send. But the client had by then asked a second gateway, which holds a spend for 4 s while a shard has no leader, and could still have it logged. A client waits only a round and 250 ms for such a try to end, and then rightly says *unknown*. At one second the deadline comes long after those 4 s. The late proof is that of the next send, which waited for the shard's return. Waiting out the other gateway's 4 s in both SDKs would close it.

A replay on a simulated clock did not show it. It killed a shard's replicas under 40 wallets and three gateways, by each carrier. Most were certified, proved expired within 2.7 s, or refused. One to five, sent in the last 50 ms, ended *unknown* at their timeout, as is right if they were never accepted. So the cause above is unconfirmed, and the clients are unchanged.
