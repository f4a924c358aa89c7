# Machines that join

**The problem.** A review (by a model) ran four sites as an on-call team would. Deploying took 11 copied folders and 20 starts. Replacing a dead machine took 12 steps and three more folders. Every private key but a certifier's was made on the operator's machine, and each successor got a new port, so a repair needed firewall changes at other organisations. Tokens had to be copied to each gateway, and after a split Prometheus watched 20 of 23 nodes. No repair could be unattended, since someone had to carry a key.

**The design** is in [the manual](../docs/tasks/deploy.md). A machine has one key, which the operator signs into the roster, and one service, which makes its folders match that roster.

## Where a node's key comes from

| Option | Why not, or why |
|---|---|
| Sixteen keys, listed when the machine joins | They run out: a hundred repairs in a row must need no person. They also cost the roster 1 KB a machine |
| Keys that anyone can derive from the machine's public key | No message is needed at all. But with such a derivation one node's private key gives the machine's, and old keys lie in backups |
| Keys derived from the machine's secret and a counter | A certifier must be able to erase its key, and could not. A lost folder would come back with its old key, looking as if it had never run |
| **Offers, signed by the machine's key** | Chosen. A machine costs the roster 159 bytes, however many nodes it has had |

An offer must not be taken twice, and the roster forgets all but a name's last eight keys. Our first thought was a counter of offers taken. It starts again at zero if a machine is removed and added again. So an offer names the *roster version* that last took one from that machine, or added it. Versions only rise, even under a thief. The cost is that taking one offer voids the machine's others, so the asker asks again.

The keys under one such number come from one seed, which is erased once their folders are on disk. A machine that cannot write a folder keeps the seed, and offers nothing.

A new network has no roster to make offers for, and no ID. So the line that `join` prints then has the first batch: about 1,100 characters, against 380.

## One line, one file

The line is a line of the hosts file, with one more word. So `init`, the placement and the checks of sites did not change, and a network may mix joined machines with copied folders. The word is signed, only so that a line which a terminal has cut is refused.

We tried to do without the invitation, by having the operator call the waiting service. But the machine must learn the operator's key from a person, and at `init` that key does not exist until the lines are in. A public file says all of it at once.

## The machine's folder is a node's

It has `config.json`, `node.key` and `chain.json`, under the name of its service. So following the chain, the operator's rotation, staging a program, `status` and `up` all work on it with no second path. It is a peer of the transport with a role of its own, which the table of senders limits to its reports.

The service must outlast its nodes' upgrades. Executing the new program would close its children's pipes, and stop them all. So its few messages are of every protocol version, as the chain's are, and it goes on as the old program until its next start.

## When data may be deleted

"When the successor has caught up" fails. A thief of the operator's key can list his own replicas, which say whatever he likes, and honest machines would then erase the only true copies. A removed node keeps its data for just that reason. So a replica's folder stays four days, *and* until every replica of the shard says that it has caught up.

A learner promises nothing, so its folder can go at once. The first test for that was that the replica's name never had its key. A machine that is down for nine changes of that name would then delete a true replica's data. Now the learner's own entry must list the key as a former one, which a promoted key never is.

## Tokens

The review proposed a separate online key. The commands already ran beside the operator's folder, and such a key would need a place in the roster, a role and a rotation of its own. So the operator's key signs them, and a rotation ends a thief's edition whatever its number.

Machines pass them on, not gateways: a gateway in a copied folder keeps the file that it was given.

Sending them made a new way to lose them. A restored operator's folder has no tokens, on purpose ([at first it had](reviews/repairs-and-machines.md#tokens)), so the next `token add` would have replaced every gateway's file with one token. So an edition is signed only after a machine has said which it has, and a later one is taken first. Only a command for tokens takes one, and says so: otherwise any command would adopt a thief's, and the rotation would sign them anew.

## What discovery cost

One alert paged on a theft because a thief cannot write Prometheus's file of targets. Discovered targets follow his roster. A repair never brings a new host, and a thief needs one, so a new host now pages.

## Figures

On one crowded computer, with twelve machines in four sites of network namespaces and MinIO:

| | Before | Now |
|---|---|---|
| Private keys that leave a machine, at deployment | All but the certifiers' | 0 of 52 |
| What is copied to a machine | Its folders, again at each change | One public file of 30 KB, once |
| A service's cost, idle | | 0.4 to 0.5% of a core, and 36 MB |

`test/manual/machines.sh` runs the manual's own commands, in 13 s. The same machines were then taken once, by a script that is not kept, through the loss of a certifier's machine and of a gateway's, a rotation, a `recover`, a drain, a split and an unattended repair. No folder was copied. A slip in that script restored a certifier's backup before its move was approved, and the service ran it as the old instance. It now runs no folder that the roster has on another host.

Neither script has systemd, so the unit's confinement is only checked by `systemd-analyze verify`.
