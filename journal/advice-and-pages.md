# Advice that names the machine, and pages that mean something

A trial of `status` and the alerts, played by a model as an on-call operator, found four faults.

## The machine's name

`status` said "run `replace --machine`" and named no machine. The gateway knows it, but anyone may ask a gateway for the status.

| Option | Verdict |
|---|---|
| The gateway gives the host | It would publish where every certifier runs |
| Give it only to a caller with a token | Thirty million phones have tokens |
| `replace --machine-of NODE` | A second way to say one thing, and the person still does not know which machine to look at |
| **The command fills it in from a roster on its own disk** | Chosen. Operators already name `net/network.json`, and their folder lies beside it |

The gateway fills in sites, shards and nodes itself, as those are public.

## A lost shard at a full stop

`status` blamed the gateway, or with two gateways all seven certifiers, for cut links. The first guess was that held nodes were taken for witnesses. A run of real processes showed otherwise: the certifiers were ready, and heard. A gateway times a seat by its polls, and after a full stop the rollback guard answers no poll until the replicas have started.

Having the guard answer "I do not know" would mend it at the source. But gateways judge from those answers whether a refusal is final, so that would change a safety argument for the sake of a message. The diagnosis now leaves out that one silence, and only while rounds are paused and some node says that it is held. A real cut from a gateway to a seat shows once the hold ends.

## A planned change paged

`KeelstoneRosterChanged` paged at every change, since it is how a theft of the operator's key is noticed. No node can tell a thief's roster from the operator's, so "planned" must come from outside the network.

| Option | Verdict |
|---|---|
| Make it a ticket, and no more | A thief could replace replicas all night |
| The command writes a metric for Prometheus | It needs a collector on the machine that has the offline key |
| **Use Prometheus's targets** | Chosen. The operator writes them again after a change, and a thief cannot. A node that is still a target 15 minutes after a change took it away pages |

Every change still raises a ticket. A thief who only adds nodes gets just that, until one of them leads a shard, which then seems to have no leader.

`KeelstoneShardAtRisk` also paged while a moved replica copied its tree. It now waits for a replica that started in the hour after a change, and is up. The shard is truly one fault from stopping in that time: only a successor that copies *before* the old replica leaves would end that.
