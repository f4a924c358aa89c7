# One policy for the lead

**Decision.** Every replica turns its health into one cost, and a leader yields to a follower whose cost is clearly lower. The policy is `shard/lead`.
The log no longer judges anyone: it yields to the candidates that it is given.

## The problem

Three files each judged fitness, and none asked what a client needs. A leader with under 256 MiB free, or cut off from the gateways, the checkers, another shard
or a split's new replicas, kept the lead while its followers could have served. A flood, on the other hand, passed the lead to every replica in turn.

## What replaced what

| Before | Now |
|---|---|
| A leader yields when slower; when late; when a spend is urgent; and, by the log's own timer, when unfit | One comparison of costs |
| A follower's fitness in the log's heartbeats, with its own expiry, and again in its health | Its health alone |
| A follower is not ready if five seats are 250 ms overdue | Part of its cost |
| Three cases of when a rest is overruled | A cost has a certain part and a doubtful one. Only the first overrules a rest |
| A follower's worst cost decays | Its worst of the last 2 s |
| Nothing | Room and reach are costs. Slowness is excused in a surge, and after a move that did not help. Equal candidates are ranked by the leaders on their machines |

Going home, rests that double, and a follower's takeover at seven rounds stay. A follower that rests may now take over too, which is what let the leader's own urgent yield go.

## Choices

| Question | Choice |
|---|---|
| How to know that a link works both ways | A probe and its answer, twice a second. A status shows one way only. With 48 shards, 24 gateways and checkers that is by calculation 20,000 small messages a second over all machines |
| A node dies for everyone, and the leader notices first | A follower counts a node after 0.75 s of silence, and a leader after 1.5 s. Silence is counted in pulses, so a stall blames nobody |
| Who moves when a shard and the sequencer are cut apart | Only the sequencer, and only if it lacks most of that shard. Followers relay for a leader, so less than that loses nothing. If both ends moved, they could also both go home into the same cut |
| A lying gateway | Its word is doubtful, so it gets one try of each follower for each rest. A leader that reaches no gateway at all is certain: a sole gateway can harm only its own clients |
| Is being full certain | At first no: leading takes memory, so the successor may fill up just as the old leader drains. Now yes: see [the review](reviews/the-lead-and-the-backlog.md) |
| Should `status` call such a replica not ready | No: readiness steers lookups and rolling restarts, and it can still answer. Its line says why it could not serve as leader |

## Results

Real processes on a busy 32-core machine, at 300 spends a second, one run of each. Nothing expired.

| The leader | The lead moved after |
|---|---|
| Is short of disk | 0.8 s |
| Is cut from three certifiers: both ways, in, out | 0.7, 0.9, 0.9 s |
| From three seats' checkers | 1.7, 1.9, 1.8 s |
| From the gateways | 2.0, 2.0, 2.2 s |
| Is the sequencer, and is cut from a shard | 1.9, 1.8, 2.0 s |

The simulation's theme of lasting cuts passed 200 seeds, with 474 cuts. Each of 28 conditions in the policy and its wiring was taken out in turn, and five were missed by no test.
Four got a test, and one was deleted.

## What went wrong

- **A replica that had just started looked perfect,** as nothing had yet been silent for long. The leader had not heard it yet, counted it as a lost peer, and yielded to it. It now reports itself behind for its first 0.9 s.
- **A deaf leader held up the election after it,** in 16 of the theme's first 100 seeds. It stepped down, stood again at once, and its peers stood aside for 2 s. It now waits as one that yielded does: 0 of 100.
- **A peer out of reach first counted against every leader,** so a follower with a narrow link moved a healthy one. It now counts only against a replica that cannot serve anyway.
- **Lateness was first added to the measured delay.** In an outage of the committee every delay climbs, and the sum made a sole shard's leader look worse than its followers. Lateness is now the least that a delay can be.
- **Counting how late a replica's own timers are** (d30107f, reverted) was meant to catch a leader that runs a quarter of the time. Simulated at 150,000 a second, p99 over 20 s went from 2.18, 2.24 and 1.99 s
  to 1.95, 1.76 and 2.02 s, where the aim is 1.5. Starving also stretches the three pulses that confirm it, and one missed close costs a second. That was too little for a rule that could move a busy leader.

## What is left

- If the only replica that could serve is also cut off from the leader, the lead needs two moves to reach it, and up to 5 s.
- Probes take the control lane. A cut of the other lanes alone shows only as late work.
- A follower still cannot tell that its link is too narrow to lead with. If it succeeds a leader that rests, it is excused until that rest ends, or a spend has used seven rounds.
- Whether a machine has room for a second leader is not measured. A machine with none is preferred, and going home never adds one.
