# One state, from an outage until its backlog is gone

**Decision.** Every replica keeps one number: the wait that the last outage still explains. While it is above zero the shard is *catching up*. Admission, the lead, the absence proofs and the gateways' rescue all read it.
A leader that logs nothing refuses with no signature check. Seats report their syncs. A quiet shard puts a sudden load off, and does not refuse it.

All figures are a model's, from a shared machine. Scenarios are those of [the simulation under load](../test/sim/load).

## The problem

After 10 s of failed certification at three quarters of its capacity, the fifth release certified under half of that capacity, and in three runs of four had not recovered 35 s later. The gateway's limit was the chief cause. The shard had four of its own.

| Cause | How it showed |
|---|---|
| A queue was excused by three separate rules, and the first refusal cancelled the whole excuse | The share refused went from 0 to 99% in one review. `committee-stands-still-near-peak` missed on 4 to 9 seeds of 30 |
| Refusals in a pause were not counted as demand, so the load looked light | Each spend about to be refused got a signature check and an absence proof: 48% and 25% of a leader that certified nothing |
| The lead knew of surges, and not of backlogs | It moved in the middle of each bad recovery |
| Gateways took a late shard for a dead one | All seven seats replayed their witnesses while they had the backlog to check |

## The design

An outage is a missing round, five silent seats, or a sealed split. It excuses twice its length, up to 5 s, and the excuse fades by a second in five. It ends early once no stage is behind and all that was logged while one was is certified.

It is a time and not a flag, because a flag that ends while the queue is long makes the same cliff as before. It is a time and not a queue length, because the proofs, the steps and the lead all measure in time.
It lives with the gauges, so a new leader has it, and so does a follower that might take over.

## What each part gains alone

Each row is the finished design with one part taken out. With all of them, none of these runs misses.

| Without | Scenario | Result, by seed |
|---|---|---|
| Missing rounds as an outage | `slow-committee-in-400-mib`, after its failure | 23 and 32% not certified, against 0 and 14%, which is a known miss |
| Silent seats as an outage | `outage-of-one-shard` | 4.7, 3.7, 3.0 and 4.6% refused |
| A split as an outage | `slower-split` | 3.0 and 2.0% refused |
| Twice the outage, with once in its place | `committee-stands-still-near-peak` | 0.5, 0.5, 0.4 and 0% refused, and the lead moves each time |
| The usual rate kept from fading | The same | 0.8, 0.9, 0.5 and 1.1% refused |
| The window kept through a silence | `outage-of-one-shard` | 0, 0, 0.7 and 0.5% refused |
| Putting off in place of refusing | `slow-committee-in-400-mib`, in its failure | 7 and 23% refused |
| Two more rounds before a follower takes over | `slower-split` | The lead moves once and twice |
| Syncs of marks as distance | `slow-seat-disks-with-no-archive` | 1.0 and 0.8% refused, and the lead moves |
| Syncs of steps as distance | `slow-seat-disks-with-an-archive` | 33 and 60% refused |
| Putting off on a quiet shard | `sudden-load`, and on two cores | 2.7 to 8.2% refused, in eight runs |

Four parts have only direct tests, as no scenario got worse without them or none was tried: the leader's own allowance, the floor under a flood, the absence proofs and the rescue.
They answer what profiles of real processes showed. The simulation gives timers an even share of the cores, so its leaders are less late than real ones.

## On real processes

One shard, seven certifiers and a gateway shared two cores of a crowded machine, with data in memory and certification at 1.5 s. A fifth of the clients were impatient. The load took 1.7 to 1.9 of those cores, and 14,000 a second was too much.
The gateway's and the clients' changes of the same day are in, except where it says so. The fifth release was not run again beside these: its figures are those above.

| Case | Runs | Result |
|---|---|---|
| Leader killed; then 2 s of failure; 9,000 a second | 1 | None refused, and none unknown |
| Three seats' syncs take 500 ms; 3,000 a second | 1 | None refused |
| The same, with the old gateway | 2 | The shard shed none, and the gateway's limit cost 15,000 and 16,000 |
| 10 s of failure; 8,500 or 9,000 a second | 3 | 95% of each second certified from 4, 8 and 12 s after. The lead did not move |
| The same, with the old gateway and clients | 1 | From 7 s after |
| The same, with a storm held strictly to a fifth above the usual | 2 | From 4 and 10 s after. That is no clear gain, so it was not kept |

So the mark of 5 s is met in the simulation, and only sometimes here. In the slow runs that were traced, the leader had stopped shedding by 5 s, and the gateway refused while it shared full cores with the backlog.
The leader cannot see that: its own stages were in time, as large steps cost less for each spend.

The traces also showed spends that came unpaid in the pause and were logged as it ended. They made each offered spend seem to weigh sixty for a moment. Refusals now count as ordinary spends in that average.

## What failed

- **An excuse of the outage's own length, taken once from the sum of the waits.** 6.2% was refused, against 5.0% before. A stall delays the steps and the proofs alike, so each is excused, and the queue goes on growing while the proofs take the cores.
- **Fading by a second in four, from one length.** That suits a fifth of the capacity to spare. The scenario near the peak has a twelfth, its queue outlasted the excuse, and the lead moved on four seeds of six.
- **Aiming by the unexcused wait from the start.** Two seconds of repeats then counted as a flood. The excuse now decides whether a flood begins, and only then does the floor take its place.
- **Letting the excuse hide that a stage is behind.** The rate doubles while none is, so it swung between the most and nothing.
- **Dropping the silence of seats,** since a missing round shows most outages. Sixteen runs passed. It took a new scenario, in which rounds go on without one shard, to show that the rule is needed.
- **Calling the retries of a long pause a flood from its end,** to keep them out of the backlog. It never gained clearly. And it took a light shard's usual rate for its limit: with three certifiers killed for 10 s
  at 1,000 spends a second, a tester saw 11,000 of 23,000 refused that the fifth release certified. It was taken out, after the runs on real processes above.
- **Excusing a step's age, where it used to count from the end of the silence.** A step in flight through 10 s of silence is older than any excuse. So the rate was zero as the pause ended, and that began a flood:
  `outage-far-below-capacity` had 37% refused on one seed of five. Ages count from the silence again, and sixteen seeds refuse none.
- **Ending the state after one calm second.** The gateway still had the backlog's proofs, and lost its allowance: `gateway-after-outage` certified 98.5% on one seed of five, and now 100% on all. The calm must last as long as the excuse.
- **One sync time for marks and steps** was not built. With no archive a step waits for no disk, and every last step would have been taken a second early.

## What it costs

- An overload can itself make a round late, and is then excused too. In `lookup-flood` the longest wait rose from 5.3 to 6.2 s on seed 1.
- A leader that sickens just after an outage keeps the lead until it is a second slower than a follower. Followers cannot see the backlog go, so for up to 25 s they take over at the ninth round, and not the seventh.
- A forgery that meets a pause hears *no quorum*, and not that it is forged. It is truly not logged. Any spend of a pending or spent state is still checked, so no forger joins an owner's spend.
- A flood on a quiet shard is put off for 1.5 s before any of it is refused, unless it is above the shard's most or its proofs are late.
- Three seats can claim syncs of a second, and so lengthen the waits that are allowed by two. Two liars can only choose among the honest seats' times.
- The count of named constants in `flow` rose by two. One state and its fields replaced four fields and three callers' excuses, but no threshold went.

## Two smaller rules

- **A queue that one step will take is judged by the window, even in a flood.** As the rate climbed back, the spends that waited for a round's first step looked like most of a round's work, and each round restarted the climb.
  `cores-come-back` certified 95 to 97% on eight seeds before, and 100% after.
- **What the last mark took beyond two rounds is added to the log's wait.** With syncs of 1.5 s, an empty log showed no wait, so the leader took two seconds of spends which then needed six rounds to be marked.
  `very-slow-disks` lost 0.8 to 2.9% on five seeds of eight before, and none after. The cost is that such a shard takes little more than one batch for each mark. Adding that time to the rounds that are used changed nothing, as the lag was smaller than I had guessed.

## Misses that stay

| Scenario | Why |
|---|---|
| `slow-committee-in-400-mib`, slow spell and just after | Its memory holds 4.4 s of the load, and overlays for 2.6 s. A round that takes 3 s to certify needs more of both. Only a smaller overlay would mend it. Its failing spell now passes on five seeds, but a failure of 3 s that starts just after a round can still outlast the putting off |
| `surge-2x`, `surge-4x` | Gateways share the shard's cores there. At 7 µs a refusal, refusing three times the capacity takes a fifth of the machine, so 90% needs a cheaper door. The refusals wait for those same cores. On two seeds of three at twice the capacity the lead also moves before any stage is behind |
| `lookup-flood` | A quarter of its flood is replays of certified spends, from every caller. Each costs the leader a signature, a read and a proof, and those alone need more than its one core. They are refunded at the door, and share the screening queue with new spends. A queue of their own, shed first, is the next thing to try |
| `surge-on-slow-disks` | It passes on five seeds, with little margin, and missed one on the way. The replicas' own syncs make marks take up to 1.8 s, close to the two rounds at which spends are refused. Counting them as distance, as the seats' are, was not tried |
| `shard-heavy-caller` | Every gateway is told the same share. A share for each, by what it offers, was not tried |
| `hung-disks`, `quiet-shard-hangs` | A spend whose write has begun may be in the log, so it cannot be refused. Its sync takes 12 s, which is past its deadline. Those that are lost are about the first second's, before the wait shows. This is from the figures, and was not traced |
| `silent-certifiers` | Witnesses are lost for 14 s, and clients wait for 15. About 1% give up before the backlog is proved. Likewise not traced |
| `leader-starved` | A p99 over 20 s allows 0.2 s of slow spends, and the lead moves only after three to five pulses of 125 ms. Likewise not traced |

A retry of a spend in flight that reaches the leader still has its signature checked, which is 3 µs of the 45 that a new spend costs the network. Skipping that would need the signed bytes, which an entry drops once it is marked.
