# Overload on real processes: what refused a load that could be carried

**The problem.** The rules for overload met their marks in the simulation. On real processes they refused spends well below capacity, and a network took 8 s or more to recover from 10 s of failed certification.

**Method.** `benchmarks/run`'s `overload` step, with a temporary trace of each verdict and each refusal's reason. One shard, seven certifiers and a gateway shared two cores of a crowded machine, and `bench` had two more. Data was in memory. Certification took 1.5 s, and a fifth of the clients were impatient. Other work made the servers cheaper between runs. **A figure is one run unless it says otherwise,** so trust only large differences. A model did the work.

## Below capacity

I expected the gateway's limit on its cores, or the shard. In the first bad run neither had refused anything.

| Cause | Change | Evidence |
|---|---|---|
| Honest callers looked wasteful. Ground IDs were looked for in the order of the *answers*, where a spend comes beside its retries. A retry that came after its proof counted as a replay | Grinding is judged on arrival, between different IDs. A repeat is a replay only after ten rounds | At 13,600 a second, up to 10,000 a second were refused as waste. After: none under that load |
| A round's proofs hold up reading for 170 to 260 ms, and refusals began at 150 | A steady load may wait half a round more. One that is rising, or is being cut, may not | 3,400 refusals, which clients made 13,000, at 13,600. After: none at 12,000 |
| Short waits gave the gateway a "pace", though it had passed on all that it got | Under a steady load a limit needs a wait of half a round. During a shard's backlog it is never below what was just admitted | Limits of 3,100 and 3,500 a second, under loads of 13,600 and 12,000 |

The highest rate that an idle network took with no refusal went from 9,300 to 18,400 a second. Part of that is the cheaper servers. It is not a clean edge: two of three later starts at 14,700 had 350 and 1,000 refused.

## After a long pause

The impatient ask again for as long as they wait, so a wait of 10 s triples the requests. A long queue therefore makes its own load. Seconds until 99% of each second is certified, of 12 watched, at 12,000 a second:

| Design | Seconds |
|---|---|
| The changes above | 9 |
| Ride it out: returning spends are no demand, and the window to the shard refuses none. Not kept | 11, with 14,600 unknown and waits of 30 s |
| The crowd gets no excuse, but the usual traffic keeps its own | 12 |
| That, and the dispatcher takes acceptances first, and answers for 20 ms at a time | 12 |
| **No excuse for anyone, and answers over a second late go before all else** | 4 |

The dispatcher took one batch of answers for each whole inbox. A profile gave answers a quarter of its time while they were 8 s late.

The excuse goes only once a pause has refused over two rounds' spends and the shard is a round behind. Without the first condition `committee-stands-still-near-peak` refused 11%. Without the second `outage-far-below-capacity` refused 28% on one seed. The price is that about two thirds of those who waited out the pause are refused.

**The mark is not met at four fifths of the measured capacity.** At 14,700 a second, three runs took 2, 12 and 10 s. In the one that was traced, the leader opened again once its own queue had gone, while the gateway was still a second behind, and the window to the shard later clogged. Holding the leader to a fifth above the usual rate gave 6, 12 and 8 s, and was not kept. The leader probably needs to hear how late the gateways are.

At that rate a failure of 2 s and a killed leader cost no spend. Certification of 3 s got 7% refused, none of them by the shard, and at 12,000 none at all. Forgeries, old lookups and slow seats cost no sound spend at 10,000.

## Surges

At 30,000 a second, refusals took 9 s and 22,000 spends ended unknown. Four changes went in together, and at 40,000 left 1.5 s and 230:

- Refusals have a dispatcher of their own. Tags tell four apart, so a gateway of over twelve cores now has three for the rest. Alone, this took `gateway-surge-4x`'s slowest refusals from 0.27 s to under 0.2 on five seeds.
- A spend that the shard refuses loses its passes. Its client's polls had been skipping admission.
- The wait in a dispatcher's inbox counts as a wait to be read, except during a backlog.
- A round that an overload made late does not lift the gateway's limit.

**The marks are still missed:** 80% of a guessed capacity at twice, and 64% at four times, with refusals' p99 at 1.5 and 3.3 s. The loop swings with a period of about 5 s. A spend's cost falls due 2.5 s after it is admitted, clients that hold back all return within 2 s, and the limit has no memory. A client that sent 1.1 times what had lately been taken, in place of a share, cut the simulation's refusals to 23 ms but lost 3 to 7 points at twice the capacity, and gave 55% on real processes. It was not kept. Try it next together with a gateway's rate that rises slowly.

With the servers on one core, 4,000 spends a second by datagram had 3,500 certified, with refusals' p99 at 0.3 s. 3,600 as calls had only 850. Neither capacity was measured. Two cores of `bench` cannot offer 28,000 a second by either.

## Floods

- **A share for each gateway,** max-min fair, took `shard-heavy-caller` from 13 to 17% refused to 0.5 to 4.5% on five seeds. Letting a light spend wait out any deep cut, and not only the first, left 0.3 to 3.7% and removed a field. Neither a laxer test of "light" nor sparing light gateways altogether mended the rest. I did not find its cause.
- **Lookups that swamp the leader count as a shortage.** Once followers could just keep up with a flood, nothing cut it, and the leader starved. `another-callers-lookups` missed three seeds of five, and now none.
- **A burst after an outage may last as long again as the outage.** `outage-of-one-shard` began a flood 44 ms past the limit on one seed of six.

## Links

A link's rate fell for as long as trips were late. It now takes late trips as usual after four rounds, if phones have stopped repeating. Without that condition a short queue collapsed to nothing.

Streams on 20 Mbit/s served about 1,300 a second in a surge, and were not calm 12 s after: refused clients poll for 15 s, and nothing puts a spend before a poll. The runs with phones shared their cores with another, and `bench` fell 15 s behind. They show one thing all the same. Phones that are slow themselves look like a full link, and the gateway then admits 64 a second.

## Left

Refusals still ask a follower. A retry in flight still costs a signature check, and datagram repeats are outside the budget. A link that is full of packets was not worked on. [The simulation's other misses](catching-up.md#misses-that-stay) stay, for the reasons given there. The rules grew by four constants, and none was deleted.
