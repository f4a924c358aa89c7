# Last steps that miss their round

**Decision.** On machines that are often paused, a shard that keeps up ignores chance delays when it times and sizes its last step. The round waits up to 125 ms longer for it, and it takes a sixth seat while several seats are late in turn.

## The problem

With five seats checking, the run at full size had a p99 of 1,618 ms, and the aim is 1,350. Waits are spread evenly over a round, so the p99 is the wait beyond which the rounds' longest waits stick out by 10 ms on average. Those are in `bench`'s report, for each second and shard:

| A shard's longest wait in a second | Share of 720 | Cause |
|---|---|---|
| About 1,310 ms | Four fifths | The path itself |
| About 1,550 ms | About 15% | The last step, which holds a fifth of a second of spends, was lost or cut short. The leaders' counters show 6% lost |
| Over 2,000 ms | 11 | The load's first two seconds, and four seconds that ended in a move of one lead |

So the path would meet the aim, the second row brings the p99 to about 1,500, and the third to 1,618. Reserves were called in a third of all slices, three times in four for nothing.

## Each change

The load scenario `four-rough-sites` copies that run: machines lose 1.5 to 18% of their time in random pauses. It was tuned until the median wait, a step's time and the calls were about as measured. Cells are the mean of 12 seeds of 20 s. One seed's p99 varies by about 60 ms, so the mean's error is near 20, and the first two changes are within it when alone. **None has been measured alone on real machines,** and the one run with all three had hosts too bad to compare.

| | p99, ms | Median | Calls in 160 slices | Seats' cores |
|---|--:|--:|--:|--:|
| Before | 1,518 | 987 | 64 | 3.86 |
| Only: the round waits longer | 1,507 | 989 | 65 | 3.87 |
| Only: a steady last step | 1,501 | 981 | 65 | 3.87 |
| Only: a sixth seat | 1,441 | 956 | 23 | 4.25 |
| All three | **1,432** | 954 | 22 | 4.26 |

With no pauses, twelve shards went from 1.24 to 1.23 s.

**A steady last step.** One late step shrinks the window. The last step then started up to 200 ms early, as the window looked full, and left out what did not fit. It also stopped at any entry whose mark was overdue. All three are right for a shard that is overloaded, and wrong after a pause, so they now apply only if some stage is behind or the load has risen.

**A longer wait.** To wait costs every shard, and a miss costs one shard a fifth of a second, so it helps only the tail. A shard earns it by being in time, so a dead, far or lying one still costs 100 ms. The first form gave it to every shard until that had been late twice, and two tests of stuck shards rightly failed.

**A sixth seat.** A reserve must check the whole slice, so a call rarely saves the round that it is made for. The first rule took a sixth after three calls in 16 slices, and two liars then kept it on for good: the simulation's theme 112 caught that. It now takes three different seats.

## Two more

**A leader that waits for seats keeps the lead.** Three moves in those runs gave *late* as their reason, and each came with waits of 2.8 to 4.4 s: one in the calm, one just after a site was lost, and one as it came back. The nodes' logs were not kept, so their causes are unknown. The simulation showed one such move that was needless: three seats' disks turned slow, and the move got half of 20 s of spends refused. A step that gets three attestations promptly shows that the leader does its part. The simulated loss of a site shows no second move, but [a later run](a-new-leaders-backlog.md) kept its logs, and showed another cause.

**A thin link.** We had blamed calls of the reserves. There were none. A shard that its link holds under 2,048 spends a slice counted as light, and sent seven copies. It now counts as busy if its window has kept spends out of a step. With 50 Mbit/s and 1,800 spends a second, 56% were certified before, and 56 to 75% over six seeds after. A flood of eight times the link still certifies next to nothing.

## Not done

| Option | Why |
|---|---|
| Stagger the shards' steps | [It gained nothing](trimming-the-calm-wait.md#each-change), and last steps cannot be staggered |
| The record beside the commit vote | It is already beside the lock vote. The 72 ms are two round trips, lock and then commit, and no honest seat may sign for clients a round that can still be abandoned. Seats could send their lock votes to each other, and holders their word to the seats. That saves one hop, 18 ms, for a new path through the ballot's rules |
| Quicker proofs | They go oldest first, so only the first few set the p99. Those took 17 ms at the median |
| Two frozen seats within 30 ms | Simulated at 90,000 a second, the p99 of 15 s rose by 4 to 15 ms on four seeds, and by 100 to 150 on the other four. A reserve has the whole round to check, which probably takes too long once the round is near its close. Only seven checking seats would avoid that |
