# A newcomer follows the manual

Two models that wrote none of the manual followed it in turn, the second on the first one's corrections. They typed the commands as printed, apart from folders, ports, `sudo` and systemd. Everything ran as real processes on one Linux machine.

| Followed | On |
|---|---|
| The demo, the tutorial, and the pages for backups, restoring, recovering a shard, the loss of every disk, replacing a certifier, tokens, vouchers and passes by command, and importing from another network | A local network |
| Installing, deploying, restoring, and upgrading, with a switch back | Four joined machines on loopback addresses, from two release archives of one commit |
| Monitoring | The same, with Prometheus 2.42: once with `--admin-on host`, and once through an agent |
| Proxies | The same, with nginx and HAProxy |
| Hardware keys: a new seat, a moved key, a dead agent, and the operator's key | SoftHSM and OpenSSH 10.5 |
| Every Go snippet | [`examples/manual`](../../examples/manual/steps_test.go), which now runs with the other tests |

They did not run the systemd units, Kubernetes, Grafana or macOS. Few rows of the tables of what can go wrong were tried.

## What they stumbled on

| Stumble | Now |
|---|---|
| After the loss of every disk, `recover` refused an unused network | [Fixed](#a-last-round-with-no-roots) |
| It also refuses an archive that ends within a round, and its advice led in a circle | The advice is fixed, and [the refusal stays](#an-archive-that-ends-within-a-round) |
| `recover` went on suggesting `resume` after that had been run | It stops |
| `recover` exited with 1 just after the nodes were started | No node was listening yet, as its message says. This repeats whenever it is run at once. The page lists the message |
| `status` advises `resume` at a step where that would be too early | The page warns of it. `status` cannot know that a recovery is to follow |
| `restore`, a log line and an alert's page called a restored certifier one of the two faults | It [rejoins](../../docs/design/rejoining.md), so it is not. All three are corrected |
| `machine list` failed while `certifier replace` waited, since both locked the operator's folder | It reads the roster without the lock if that is taken, and asks only the machines |
| `status` said that a live node was *down* | The cause now says *silent* until the gateway has called the node. The table of nodes still says `down` for any that sends no report |
| `token add` and `maker add` said that a file was missing, on joined machines that had not started | They say to start a gateway's machine. An empty list from `init` was rejected: the command would print a token that no gateway takes |
| `certifier replace` said that it waited for approvals that it had | It names only what is missing |
| `check` counted 0 leaves in a replica with 12 | It says that later spends are in the log |
| The proxy page gave a 502 from nginx, and its own check then failed on the certificate | It has the steps for the gateways' names, the proxy's start and the clients' file |
| The offline gate's snippet failed on a missing folder | The page says to make it |
| The page for every disk had no way to set a rehearsal up, and said that a local network's backups have no tokens | Both corrected |
| Undefined words and variables, such as *shard*, *epoch*, `KEY` and `HASH`, and sample output that was out of date | Corrected |

## Why a wiped certifier cannot cause a fork

This is the second reader's account, from the design guide alone.

A fork needs two quorums of five whose common members all lie or forget. They have three in common, so two liars and one wiped certifier would do. Copying the peers' locks is no cure, since the wiped one's old vote can still be joined by votes that are cast after the copy.

So votes count together only within one generation, and a certifier that finds its data empty or copied signs nothing until five others have started a new one. Five of its six peers then brief it, each only after it has left the old generation for good. Any quorum with its old vote has four other members. At least three of those briefed it, so one is honest, and that one voted before its briefing or never. So either the wiped certifier has the lock back, or that quorum is never completed. A snapshot of the whole disk escapes this, as the certifier cannot notice it.

The guide left three things to guess: why a forgotten *prepare* vote does no harm, since a briefing has no tip; why forgotten votes on the chain of rosters do none, since that chain starts the generation; and whether a liar can invent a promise. [The page](../../docs/design/rejoining.md#why-that-prevents-a-fork) now answers each.

## An archive that ends within a round

After the loss of every disk, `recover` refuses for good if the archive has a round's certificate without its leaves, or its leaves without its certificate. With one shard and a folder archive, the two files' times were a median of 3 ms apart in 43 rounds. From eight shards on, a quiet shard gathers up to 3 s of leaves, so by reasoning the refusal is then the usual case. The page for that loss did not say so, and one of the two refusals advised a restart of the certifiers, which leads back to the same refusal.

| Option | Outcome |
|---|---|
| Go on from the round before | Refused. Either half proves that the round was certified, so `recover` would knowingly make a fork, and the rollback guard would need an exception for that |
| Write both halves as one object | Each shard writes its own leaves, so this needs a commit across shards in the archive. Not tried |
| Say so, and name the way out | Done: the leaves up to the round before are imported into a new network |

This and the next were [fixed later](../bugs/recover-refuses-an-archive-that-ends-within-a-round.md).

## A last round with no roots

Certifiers that are restored from backups are shown the archive's last round, and take no round without its subtree roots. The archive leaves those out of an idle round, and takes them from an earlier one. It has no round 0, so a network with no spends that stopped before round 16 could not be recovered, which is just what a quick rehearsal does. `recover` now uses the genesis's roots if the root is the same. Each certifier still checks them against the signed root.

A round that was archived over 131,072 busy rounds late has no roots either. They could be computed from the leaves, in a further pass over the whole archive. That is not done, as such an archive already lacks a day and a half of spends.
