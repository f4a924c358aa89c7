# Four sites, and the loss of one

**The problem.** Keelstone knew machines and not data centres. Given twelve machines listed site by site, `init` put three certifiers in each of two sites, two of a shard's three replicas in a third, and every gateway in the fourth. Placed by hand, a network at the peak refused 88,000 spends when a site was cut off.

## Placing and checking

There is one model of what must work (`setup/parts.go`): the committee, the gateways, the sequencer's candidates and each shard, each with how many members it can spare. The warnings about machines, the refusal of layouts and `sites show` all ask it what stops without some nodes. It replaced two separate searches.

Placement stays greedy, with a longer list of costs, and the check is apart from it. So nodes that are placed by name meet the same check, and a weak placement can only be refused. The check runs where a roster is signed, so a new command cannot forget it. A hundred random fleets of four to six unequal sites, each then split and grown twice, all got a sound layout, so nothing searches.

| Choice | Why |
|---|---|
| A change is refused only for what it *newly* makes depend on a site | A shard with all three replicas in one site needs two moves, and is still fragile after the first |
| `sites set` warns, and never refuses | It moves nothing. To refuse would only hide the risk |
| A key rotation is not checked | A thief may have chosen the sites |
| A checker goes to its certifier's site | A seat that lies in two sites is lost with either |
| No quorum is counted by sites | A wrong label can then cost only time |

## Three ways to lose a site on one machine

| | Has | Lacks |
|---|---|---|
| The fault harness, with `site.far` and `site.cut` | Real processes, phones, freezing | Load; steady timing |
| The simulated host, with delays between programs | The real client, gateway and transport on a simulated clock | Load; phones, as `bench` gives them real sockets |
| The simulated load | 150,000 a second, from a seed | Real streams and probes |

The older control `link.out` drops messages and lets heartbeats pass, so connections never break. `site.cut` holds the bytes, and the close too, as a pulled cable does.

I expected elections, and rounds that wait for two dead seats, to miss the marks. They did not: a silent leader is replaced in 0.55 to 0.75 s, and the rounds afterwards are as quick as before. Two other things missed.

## A gateway whose site is cut off from all but its clients

The longest wait was 12.8 s in a cut of 12 s, and the p99.9 was 7.3 s. The gateway answered probes, so no client thought it silent. It held new spends for 1.5 s and then an election's 4 s. It held *accepted* ones until the cut ended, as it still heard the replica beside it and waited for that one's proof. Clients may ask a second gateway for only one request in 32.

A larger allowance in clients would feed overloads, and reach only new clients. So the gateway decides. After three reviews, 250 ms apart, with no status from another site, it treats every shard as unreachable and closes its streams. Refusing is not enough: a stream retries a refusal at the same gateway for 3 s, and leaves a closed one at once. The rule does nothing without sites, or with three seats in its own.

## A new leader took its backlog for a flood

At the peak, with a leader using half of its two cores, a site going silent got 0.46 and 0.47% of the spends in 14 s refused as overloaded, on 2 of 12 seeds. Gateways keep spends through an election and then send them all. Admission excuses the backlog of an outage, but knew only of missing rounds, and rounds go on without one shard. A new leader now counts the time since it last heard its predecessor as an outage. With that change alone, none of the 12 refuses any.

## A replica that is back too soon

In 5 of 300 seeds of the theme, a replica restarted within half a second, won the election, and refused spends as *no quorum* until it had seen a round certified. This is open. Making it a reluctant candidate until then mended all five, but was not kept: it can delay the first election after a full stop by 0.5 s, and it broke a test of a lying leader, for a reason that was not found.

## Results

Sites are 30 ms apart, and each loss lasts 12 s. Nothing was refused in any of these runs.

| A site | p99.9 on real processes at 300 a second, over the loss and 35 s after; each site once | p99.9 simulated at 150,000 a second, over the loss; 4 seeds, and 12 for silence |
|---|---|---|
| Crashes | 1.20 to 2.26 s | 1.54 to 2.20 s |
| Freezes | 1.19 to 1.88 s | 1.86 to 2.63 s |
| Goes silent | 1.19 to 2.26 s | 1.86 to 2.63 s |
| Is cut off, but for its clients | 1.67 to 2.27 s | 1.90 to 2.52 s |
| Sends 600 ms late | 1.93 to 2.40 s | 2.21 to 2.53 s |

The longest single waits were 3.3 and 3.6 s, on real processes as a site turned slow. Two such networks shared four cores.
