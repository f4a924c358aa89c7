# Asking again, changes of leader, and who answers a lookup

**Problem.** The shard did the most work for a spend just when it was slowest. Every retry was another signature check
and another waiter, every poll another proof, and a new leader was sent every accepted spend again. An overloaded
leader shed the retry of a spend that it had already certified. All lookups went to the leader.

**Decision.** An accepted spend is never sent again. Requests about one state meet in one dispatcher, and join the spend
in flight. Whatever is left to ask is a lookup, and any replica that has the newest round answers it.

## Options

| Question | Chosen | Set aside |
|---|---|---|
| After a change of leader | Wait for the round that covers the entry, then ask any replica, oldest first | Resending: it queues a round of spends ahead of new ones |
| A poll | Waits up to 1.25 s for the spend's proof, then asks | Keeping an absence proof for each polled state: still one proof a round. Waiting 3 s: free in slow spells too, but nobody would hear *pending* |
| Who knows *pending* | Each replica, from its log's tail, indexed only when a lookup comes | The leader's map, which would keep lookups on the leader. The gateway's table, which other gateways lack |
| A client that left and comes back | A claim of about 100 bytes, bounded by count | Keeping the request, which no caller pays for. Looking up every refused spend, which multiplies an overload's traffic |
| Which replica | Of those with the newest round, the fewest unanswered | By state: it caches three times as much, but a slow disk keeps its share. A follower one round behind: *spent* would be true, but `as_of_round` was promised |
| Hot states | 16 MiB of buckets, admitted on the second read | The rounds' own cache, which a scan would flush |
| One slow gateway | Proofs wait only for most gateways. One that is 32 MiB behind fetches its own | Asking a follower after 400 ms: it doubles the traffic on a link that is already full |

## Measured

One 32-core machine that other work kept at a load of 75 to 450, so counts mean more than waits. Old is c481835. Old and
new alternated, and no answer was wrong.

| Run | Old | New |
|---|---|---|
| Leader stopped at 50,000/s: requests resent | 8,198; 46,471; 117,073 | 1,247; 873; 25,062 |
| The same: refused | 0; 32,391; 61,915 | 0; 0; 0 |
| The same: p99 before, and across it, in s | 1.04, 1.11; 1.98, none; 2.24, none | 1.06, 1.05; 1.14, 1.07; 1.69, 2.84 |
| `--certify-delay 2.5s`, `bench --unruly 0.5`: the shard's answers a spend, where calm clients need about 2.3 | 3.10; 3.04; 2.88 | 2.53; 2.47; 2.50 |
| `Consistency` to each new round of 50 ms: failures in 81 | 2; 0; 1 | 0; 0; 0 |

The second pair is not like for like: the load was 232 for the old build, and 98 for the new. What is left of the unruly
clients' cost is polls that outwait 1.25 s.

`benchmarks/run old-lookups` on 30M leaves, 1 GiB a replica, one disk for all. The share of lookups that were answered:

| Spends a second | Lookups a second | Old | New |
|---|---|---|---|
| 20,000 | 10,000 | 100%, p99 407 ms | 100%, p99 148 ms |
| 20,000 | 30,000 | 27% | 100%, p99 42 ms |
| 20,000 | 60,000 | 6% | 100%, p99 1.5 s |
| 100,000 | 10,000 | 100%; 15% | 100%; 99% |
| 100,000 | 20,000 | 44% | 100% |
| 100,000 | 30,000 | 15%; 5% | 88%; 76% |
| 100,000 | 60,000 | 5%; 4% | 74%; 80% |

Each figure is one run. At 100,000 spends the machine was starved, and each build refused spends in most of those runs:
in the first pair, only the new one did. Whether its extra reads slow spends on a shared disk needs a quiet machine.

The mark of 60,000 a second at a p99 of 100 ms was not shown, and 200M leaves did not fit the free disk.

## What failed

- With the real dispatcher, the simulation found a client left waiting 1.7 s past its deadline (seed 461). A spend that
  was accepted late was first looked at by a timer. Requests now wait for a round by its number.
- Telling a returning client *accepted* from a claim would have hidden an expiry, and logged nothing. A claim that may
  have expired is ignored.
- The rule for slow gateways first broke three tests: the simulated transport never said that a message was written, so
  every gateway seemed far behind. That rule has unit tests, and has not been measured on a slow link.
