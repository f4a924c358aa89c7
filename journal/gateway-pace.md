# A gateway's limit lasts only while its cause does

This rate was later [replaced by a window](windows.md).

**The problem.** After 10 s of failed certification at three quarters of capacity, a gateway went on refusing half of all spends for over 35 s, partly with cores to spare. [Its controller](gateway-admission.md) had one rate with a memory. Any late answer cut that to 95% of recent traffic, which clients were already holding back. The quickest lookup's time counted as a full link, so a slow shard cut it too. And it lifted only after 4 s unused, which one bunch of polls in each second prevented.

The load simulation had never shown this, as its gateway lacked the sign of the link. With that added, and a fifth of the clients impatient, it did.

**Decision.** The rate for the cores has no memory (`admission/cores.go`). At each sign it is the answers passed on in the last two rounds, over the time for which answers queued. Less traffic leaves less of a queue, so it cannot lower the rate, and with no queue there is none. Polls and retries with passes are not charged to it. The sign of the link is gone for streams, whose own unsent bytes measure it. Phones' trips keep a rate of their own, with the rules that it had.

Gone: `catchingUp`, `clearlyMore`, the look back over three rounds, `paceOver`'s halves, the rule for rising, and the watch on the shards' quickest answer with its two constants.

## Figures

The load simulation. "Before" is three seeds, and "after" three to five.

| Scenario, and its figure | Before | After |
|---|---|---|
| `gateway-after-outage`: % certified from 5 s after | 29, 66, 67 | 100 |
| `outage-of-10-s`: % in the worst second, on the seeds that missed | 42 to 48 | 100 |
| `gateway-slow-shard`: % refused | 62 to 63 | 0 |
| `gateway-surge-2x`: % of capacity; longest wait | 88 to 94; about 4.4 s | 95 to 101; 2.2 s |
| `gateway-surge-4x`: the same, and refusals' p99 | 82 to 88 on two seeds; 5.3 to 5.9 s; 0.9 s | 92 to 97; 2.6 s; 0.03 to 0.203 s |
| `gateway-surge-10x`: % of capacity | 69 to 76 | 77 to 84 |

On real processes, one run each, with all servers on two cores of a shared machine at 9,000 spends a second (1.7 cores), and a fifth of the clients impatient. Both builds had the shard's catching up and the SDK's retry budget.

| After 10 s of failed certification | Before | After |
|---|---|---|
| Refused once it had ended | 39,624 | 22,657 |
| Shed by the shard, in the whole run | 26,700 | 16,596 |
| Seconds until every second had 95% certified | 8 | 9 |

So the mark of 5 s is met in the simulation, and was missed there. No surge was run on real processes, so calls and datagrams are unmeasured.

## What each rule is for

| Tried | What happened |
|---|---|
| The pace, divided by lateness for a round after any refusal | A latch of its own. The burst of retries that ends an outage set it, and refusals kept it set: one seed of three certified 78%. It now divides only as far as requests come faster than the pace |
| The pace as it is, however briefly answers wait | A ratchet. When refusals or a neighbour fill the cores, answers always wait a little, and the pace is just what was admitted: 17,000 fell to 3,500 in 2 s of forgeries. So answers that wait less than a round allow up to 1.8 times the pace. Surges' longest waits rose from 1.7 to 2.2 s |
| No word from the shards | On one shared machine a catching-up shard takes the cores, and retries keep the load above the pace. `outage-of-10-s` missed on three seeds of five, at 45 to 63%, and passed with no limit at all. So while a leader says that it is catching up, lateness does not count |
| Forgetting the burst once a round's load is under the rate | Clients that hold back met no gentle refusals, and came back all at once. Refusals' p99 at four times rose to 0.37 s |
| A burst of half a round, not a quarter | The same: 0.34 s on three seeds |
| Refusing everything once requests wait 300 ms to be read | 53 to 71% at ten times. They have been read by then. Refusing at most 73% gave 78% |

## Left

- Ten times the capacity on streams. In the simulation a refusal costs a quarter of a served spend, so 90% needs clients to send under 1.4 times the capacity. Theirs swings between a tenth and all of it.
- A refusal still [asks a follower](accepted-questions.md) whether it is about an accepted spend, but for a caller whose spends are nearly all waste. Dropping that would break the promise that polls pass at any gateway. A request would have to say that it is a repeat.
