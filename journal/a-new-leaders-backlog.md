# A new leader's backlog, and a sick leader that stays

**Taken back.** The change below is commit 59406026, and is not in the product. On narrow links, sending all the inherited entries made the lead move again and again: `TestAMoveThatDidNotHelpIsNotRepeated` failed, and passed with that part alone undone. The other parts were only measured together with it, so they went too. The three faults stand. A next try should pace the inherited entries by the link.

**The design.** A seat that lacks one inherited entry is sent all the later ones, and checks the oldest first. A new leader is not judged by its throughput for 4 s. A leader whose rounds hold a quarter less than usual is never excused as saturated. None of this has run on many machines.

## The problem

The third run at full size had bad hosts: ten machines lost 35 to 60% of their cores. The older program did no better there, but the logs showed three faults of our own.

1. **After a switch of programs, rounds took almost nothing for 5 s,** and a million spends were refused. Leaders were back in about a second. One needed some 5 s for the 16,700 spends that it had inherited, in steps of 128 to 512 ms. Seats ask for an earlier term's entries only when a step names them, and then checked them behind all that the gateways had saved up. So every step was late, whatever its size, and the window shrank to its least. The oldest spends used up their rounds, admission closed, and followers took six shards' leads.
2. **After the loss of a site, a new leader yielded as *late* 1.1 s into its term.** It is excused while it catches up, unless it gets less through than before. That measure starts at zero and needs two seconds to rise.
3. **A leader that had lost 60% of its cores kept the lead for 38 s,** half of them beside a healthy follower, and its shard refused 256,000 spends. The logs give no reason for a move that is not made. By the code, a shard that refuses spends and gets half its usual rate through counts as saturated, and that rate fades to the sick leader's own.

## Each change

In the simulated load with the layout of `four-rough-sites`, every replica and seat was killed and started 0.4 s later, at 150,000 spends a second. Cells are each seed's p99 over the next 12 s.

| | Seeds 1 to 4, s |
|---|---|
| Before | 3.8, 6.4, 6.5, and over 1% not certified |
| Inherited entries are sent together, and checked first | 3.8, 4.6, 4.6, 4.7 |
| And 4 s for a new leader | 3.8, 4.6, 4.6, 4.8 |
| And five seats from a term's start, in place of seven (dropped) | 3.7, 4.6, 4.7, 4.6 |

None is refused after the first change. The second ended the one needless move that we traced. The wait is still far above 3 s: seats that are usually half busy need seconds for the backlog, and a new sequencer's first round seals after 500 ms and wastes the steps that miss it.

For the third fault, all of a shard's replicas were left 0.45 cores, and the followers got theirs back after 8 s. The lead never went to them in the 17 s that followed. It now does on two seeds of three, after about 10 s. It is that slow because the lead had just moved once, and a leader that has not yet kept up after a move is excused. That rule did not apply in the real run, where an election had chosen the leader.

## A flaw in the simulation

It does not scale the seats' batch of 1,024 signatures, so one batch stands for 131,000. Seats then check nothing until a step comes, in jobs of 0.4 s. That hid the gain of the first change, and the table above was made with the batch divided by 128. The scenarios still use the large batch, as do the figures in [lost-last-steps](lost-last-steps.md), so their seats are burstier than real ones.
