# Upgrades, doubling and pruning, on real processes

Someone who wrote none of these changes followed the manual, recorded what clients sent and got while nodes failed, and checked that against [the promises](../../docs/guarantees.md). **No spend was lost, and no answer was wrong,** though the checker objected to [one refusal](#the-last-runs). Two bugs kept a network down on its way back from a program that crashes. Both are fixed.

## Method

Most networks had 80 to 150 spends a second, with rivals, retries and lookups. Their data was on tmpfs. Up to four ran at once on three to eight cores of a busy machine, so times are upper bounds.

- A script outside the repository ran the manual's commands, and failed nodes by signals and fault controls. `bench --history` sent half of its requests on streams, a quarter as calls, and a quarter from phones. The next release was the build `nextrelease`.
- The promise checker judged each record. So did a second judge, with a verifier written from [the formats](../../docs/reference/formats.md). It reads every state back at the end. It requires one binding for each, the same as was answered, an outcome for each accepted spend, no stale *unspent*, one chain of rounds, and that nothing called *refused* or *expired* is spent. It caught all seven lines that were falsified in one record.
- `test/faults` ran too, with wallets and tills, on seeds from 91001.

## The record

| Promise | What was done | Spends | Verdict |
|---|---|---|---|
| An upgrade loses no spend, waits for no dead machine, and can be undone until it is finished | Twice, with the sequencer's site dead: switch, back, switch and finish. Then that site returned unstaged, another died, a shard split, and a seat and a leader were wiped | 29,148 | Kept. None was refused or unknown. The late nodes named the program to stage, and were ready 2 s after it was |
| The round after a switch is up to a second late | The same | | **Missed in 2 of 8**, by 0.9 s. With every node up and cores to spare, the nine that were timed were at most 0.7 s late |
| A command or a node may be killed at any step | 20 switches and finishes, each with kills of leaders, up to five seats, a random few, or all nodes. Most killed the command too. One network had checkers | 41,480 | Kept. None was refused or unknown |
| After a program crashes, the network runs, or one command brings it back | Nine crashes: of seats, replicas or both, at once or later | 33,955 | No loss, but **broken twice over**: see below |
| A split loses nothing, nor does calling one off | Five cancellations, with leaders or the command killed. A doubling under eight waves of kills, and one during a switch. Then a shard was destroyed and recovered | 21,408 | Kept. Only spends during the shard's loss were refused, expired or unknown |
| A prune loses nothing, even if it is killed or another runs | About 70 kills, of which 17 fell among deletions of runs or bases, beside load, checks and mirrors. Then `archive check`, a new mirror, and `recover --shard all`. The release had begun one of the archives | 23,862 | Kept |
| The release's data and backups open whole, and its clients work on | Two networks, one stopped and one killed. Then its backup was restored, and a shard split. One went on to the next format, took that backup again, and recovered shard 0 | 40,947 | Kept |
| Any one of four sites can be lost | Sites killed, silent, frozen, slow, flapping and replaced: 40 faults | 142,275 | Kept. In 11 of the harness's 12 windows, 99.9% were answered within 2 s. **A slow site took 3.2 s**, over the aim of 3 s. On crowded cores, the longest waits were 3.6 s with a slow site, and 3.8 s with one short freeze after another |
| The five promises, through changes of leader and sequencer, and seats on old or empty disks | 48 scenarios. Also a seat restored three times beside two liars, as the sequencer was killed | 60,918 | Kept |
| Overload refuses the excess, and lets nothing expire | Two surges of 12 s, each with a leader killed: 30,000 a second, and 35,000 at two gateways on one core | 834,048 | Kept. None expired, and 13,467 sampled refusals were all true. In the second, **8 of 13,486 accepted spends got their proofs late**, one by 11 s, which is a known issue |

## What was found

**`upgrade switch --back` was refused while the network was down.** If the new program crashes only on the replicas, they all try it again at the same moment, every 10 s, and are silent while they restart twice. The command gave silent nodes 2 s, and then said that too few could switch. Running it again worked. It now waits longer.

**A crash during the way back stopped the node for good.** Nodes take the roster of `--back` about 5 s before they switch. If the new program crashed in between, the old one saw that the roster named itself, took the crash for its own, and exited. Once, all seven seats and every replica did so, and the command waited without end. Starting them by hand mended it. It was first met by chance, when a retry of the crashed program met that roster. The fix is "Go back from a program that crashes once the roster already names the old one". To try it, start `--back` on a sound `nextrelease`, and a second after a node's `roster.json` changes, make a file `crash` in each node's folder.

## Alarms that were not bugs

- **Two harness episodes failed on time,** one with a minute of almost no rounds. The script had given each of its own nodes a process session, and Linux shares the processor between sessions, which most likely starved the harness's two networks. With that removed and more cores, the same seeds passed. Starved like that, the lease changed hands every few seconds. The last release was not tried in that state.
- **Two proofs came 3 to 4 s after their deadline's round.** The planted crash spares gateways. They stayed on the new protocol while the others went back and certified, so clients waited until `--back`, as the manual says.
- **One expiry was told eight rounds late,** just after a recovery. Rounds were 50 ms long there, to fill the archive's folders.
- **Accepted spends ended *unknown*** when rounds stood for most of their client's 30 s: 18 in a recovery of every shard, and 72 in the second bug's outage. One more was accepted 0.9 s before its client gave up.

## The last runs

Before the second fix, ten more switches with kills, a second doubling during a switch, and six power cuts that destroyed a shard also passed, with 57,027 spends.

Then every scripted run was repeated with new seeds on 79e7bc84, "Go back from a program that crashes once the roster already names the old one", on eleven cores. So were 40 of the harness's scenarios of leaders, sequencers and disks.

| Runs | Spends | Verdict |
|---|---|---|
| All but the surge | 150,474 | The checker found nothing. Neither bug recurred. With a site dead, the round after a switch was at most 0.4 s late. Through faults of sites, the longest wait was 2.8 s. In two recoveries, 15 accepted spends outlasted their clients' 30 s |
| The surge at two gateways on one core | 449,377, of which a sixteenth was judged | None expired or was lost. **17 of 10,957 accepted spends got their proofs late,** one by 15 s. **The rule `denied` failed once** |

The runs of both bugs and of splits passed once more on 1350a519, "Say once that phones repeat a Hello later", with 25,130 spends.

**The one `denied`.** A phone sent a spend, and 0.8 s later `bench` sent the same bytes as a retry, from another client. The retry was answered *certified*. The phone's *refused* was recorded 1.3 s after that round was first seen. The phone could not know of the copy, so this is the stated limit for a wallet that hands out signed spends. The record cannot show which copy was logged. But only one spend in 50 is retried, so had gateways logged what they refused, others would have shown. Among 16,046 sampled refusals, no spend was bound whose every send had been refused. The checker's rule was left as it is.

**Refusals were slow in that surge.** Half of the surging client's took over 9 s, and some 20 s, of which up to 7 s was its own lateness in sending. A quiet client beside it, with the same address and no token, had a fifth of its spends refused, within 2.3 s.

## Not tried

Peak load, large trees at a switch, real disks' power loss, a bucket, TLS, systemd, the TypeScript SDK, a new program that hangs, and one that crashes on gateways. The record of the network that first met the refusal was not judged, as it was left down. In the surges, only a sample of subtrees was read back.
