# What clients saw across sites

A tester, a model that wrote none of the code, recorded what clients sent and got back while machines failed, and checked the record against each promise. It ran on the final servers, cc381493, and on four earlier commits. In 34 runs with 2.9 million acceptances, no spend was lost or bound twice, no round forked, and no proof or *unspent* was false. [Two lesser bugs](#what-was-found) showed, and four runs broke a rule.

## The method

Each network was deployed as the manual says: 13 to 23 joined machines, with TLS and a token. Each machine had its own network namespace, behind a router that delayed and dropped packets. The programs were ordinary builds, except in *power*.

Load went over raw streams and calls that never retry, the Go SDK on every carrier, new phones by datagram, and the TypeScript SDK. It had `Submit`, lookups, bundles, rivals, repeats, last rounds and forgeries. It came in bursts, a few keys and states were far busier than the rest, and at times most of it went to a quarter of the IDs. At the end, every state and round was read back.

The checker is a port of [an earlier review's](recorded-beside-generations.md), and is not in this repository. It verifies certificates, handovers, confirmations, state proofs and consistency proofs with code of its own, written from the formats.

## The promises

Counts are from the first ten runs on cc381493.

| Promise | The check | Cases |
|---|---|---|
| An accepted spend survives crashes | No log index is accepted under two terms. A round that has a later entry of the log has this one too, so a second send cannot hide a loss | 917,978 acceptances |
| Within ten rounds it is certified or expired | Its deadline is at most ten rounds ahead. It is bound by then unless its shard was down, and no rival is bound first | The same |
| A state binds to one payload, by its owner's signature, and a rival gets the proof | Every answer agrees with the final tree. Every leaf was signed and sent, and is no later than its last round | 971,175 states; 27,386 conflicts |
| One root a round, each naming its predecessor | All gateways give one header, signed by the committee of its epoch | 1,612 rounds; 7 handovers |
| A consistency proof joins any two rounds | Random pairs, at every gateway | 8,555 asked for |
| Every proof verifies, and none is speculative | Each is verified, and compared with the final tree | 1,070,807 |
| Dropped rounds lose and duplicate nothing, and a crash after signing keeps the root | Each round's count of leaves equals the states that were bound in it | Every round |
| With three certifiers down, rounds pause and spends are refused | No round and no acceptance in that time | 7,789 spends in two pauses |
| *Unspent* is current, and says `pending` | It is from the newest round that any client held, and is pending after any acceptance | 35,282 absences; 2,295 of a waiting spend |
| A wallet is not told *refused* or *expired* of a spend that may yet be certified | Only a later send gets it bound. A key that no record vouches for hears *refused* only of a forgery | 2,074 refusals, but only 5 expiries |
| The archive has all that was certified | A mirror's export equals the read-back | 927,321 leaves |
| Repairs, replacements and upgrades lose nothing, and end | All of the above. At the end every node is ready, no learner is left, and the committee is the one that was asked for | 9 promotions; 7 replacements; 3 switches and a finish |

**The checker can fail.** A true record was doctored in 20 ways, one at a time, and it named each by the expected rule. They include a lost spend, a loss that a later round hides, two certified rivals, two roots, a stale *unspent* and a false *refused*. Its verifier also refused all 4,782 proofs and certificates in which it had flipped a bit.

## The runs on cc381493

| Name | Network | Faults | Acceptances | Rules broken |
|---|---|---|---|---|
| calm | 1 shard, 4 sites 30 ms apart | None | 22,062 | |
| sites | The same | Leaders go with entries that some seats or followers lack, and successors go too. The only copy is away. Whole sites fail | 156,466 | |
| busy | The same, about 4,500 a second | The five checking seats fail, one or two at once, also beside the leader | 314,230 | |
| keys | 2 shards | Three certifiers are replaced, each while a follower is away. Two come back with their retired keys. Leaders die, and followers return on old copies | 98,966 | One |
| asleep | 3 shards | A shard sleeps through a replacement, and a follower through three. The shard wakes without its leader | 38,202 | One |
| shards | 3 shards, 4 sites, spares | Repairs with second faults, a dead shard, and random faults that break quorums | 50,993 | |
| upgrade | 2 shards, 4 sites, spares | Forth, back, forth and finish, each beside a fault, with a repair between | 67,942 | |
| quick | 3 shards, rounds of 250 ms | Changes of leader, and random faults | 43,114 | |
| doors | 1 shard | Gateways are cut off or killed, crowds follow starts, three seats are down, and everything stops | 51,153 | One |
| power | 1 shard, 4 sites, fault controls | Slow, failed and lost certification; crashes within a round; power cuts; two lying seats and a sequencer with two roots | 74,850 | |

Random faults kill, freeze, wipe or restore machines, slow their disks, or cut, delay or thin their links, also one way. The ten runs had 214 faults and 104 changes of term, and took 26 minutes. The three that broke a rule were played once more with the same seed, on a quieter machine, and broke none in 120,207 acceptances.

Before that, 20 runs on 9d7c5bc4, ce8c9a4d, dec58b5a and 1369d0cd broke no rule, in 1.73 million acceptances and 617 faults. Some had five replicas, sites 80 ms apart, or replacements in rounds of 250 ms. A coverage build of ce8c9a4d showed that the runs reach inherited entries, steps ahead of the marks and the calls for reserves. One more run was dropped unjudged: it tried to replace two certifiers while a shard was down, which the command refuses, as documented.

## What was found

**A gateway that was cut off held marked spends,** if the network had no sites. Their clients waited 13 s, until the links came back, though the spends had been certified and two other gateways were well. No rule covers that; it showed among the waits. 25f0f8e5 fixed it, and the longest wait in that fault then fell to 6 or 7 s.

**A shard that is catching up can call a dead spend *too late*.** That happened once, in *asleep*, 2 s after the shard woke from a freeze of 38 s. A leader sets deadlines by the newest round that it has heard of, but proves an expiry only from a round that it has applied. So a spend whose last round lies between the two is refused, where the manual promises *expired* with a proof. The refusal is true, since that signature can never be certified. It is a known issue, and it has [since been fixed](../bugs/too-late-in-place-of-a-proof.md).

The other two broken rules:

- **In *keys*, 4,396 accepted spends ended *unknown* with every quorum up.** Other tests had filled the machine, to a load average of 400, and syncs on the shared disk took up to 1.6 s. Rounds stood for up to 13 s, and over 5,000 spends were refused. Those accepted spends were all bound by their deadline rounds, but their requests had ended first. Hung disks are a known issue.
- **In *doors*, 36 spends in a pause ended *unknown*, and not *refused*.** They were on their way to the leader when it was killed, so nobody could say more. The rule has no exception for that, and was left as it is.

Also seen, and allowed by the documents:

- 407 accepted spends missed their deadlines while their shard counted as down. Some of the 278 in *keys* had been sent up to 10 s before the outage, so the crowded machine may be their cause.
- A stream stays about 6 s at a gateway that is cut off, and about 10 s if two are.
- After their fifth crash in a minute, replicas took 18 to 20 s to return, which fits the service's growing wait before a restart.

## Nodes that miss a switch

One more run on cc381493 had a certifier, a leader and a gateway miss each switch and the finish, and return afterwards. It had no loss or false proof in 129,496 acceptances.

- The first two returns cost no spend. Killed nodes were ready within 4 s. Frozen ones took 19 s, of which 17 passed before they had the new roster. That is not traced.
- The other two fell in a spell when other tests took the load average to 1,000, and every node's syncs to 0.5 s or more. Then 3,918 accepted spends ended *unknown*, which breaks a rule. So they do not show what such a return costs.
- One `Status` said *paused*, with no round, half a second into a switch that held the rounds for 2.6 s. That breaks a rule too. Probably its gateway had just started.
- In the overload, one rival with a near last round was refused as *too late*, just after its state had been bound, and so got no proof of the conflict.

## Limits of the check

- Each network shared five cores with its load, beside other tests. So this says nothing of speed, the peak, large trees or memory caps.
- A node counts as down from the start of any fault until it is ready again, even if its link is only slow. A whole upgrade command counts as a pause. That excuses waits and expiries, never a loss or a wrong answer.
- TypeScript's proofs are verified by that SDK, and only their verdicts by the checker. It sent 7,315 requests, and none from a key that its record vouches for.
- Only *power* loses unsynced writes, and not names or sizes.
- No replica lied about its log, and no retired key was used to lie. So a follower's request for a trace, and a leader's stepping down for a retired grant, were not reached. Only the simulation and unit tests play those.
- Not played: lying gateways, snapshots that look intact, S3, checkers, splits, `move`, `recover`, `resume`, a rotation of the operator's keys, wrong clocks, turns, vouchers and gates.
- Two inherited rules were changed before the first run, to match the manual: an *unknown* may keep a proof of absence, and an earlier send that expired does not forbid *refused*. No rule was changed afterwards.
