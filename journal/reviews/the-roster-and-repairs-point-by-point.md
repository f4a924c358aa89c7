# The chain, rejoining and repairs, against their aims

A model that wrote none of them took each aim of [the chain of rosters](../certified-rosters.md), [generations](../generations.md), [joining](../joining.md) and [unattended repair](../unattended-repair.md), and ran its evidence again. It also tried what [the first reading on real processes](the-chain-on-real-processes.md#not-reached) had not reached: liars, and several machines. Every run shared three cores with other work, so no time here is a measurement.

It found no fork, loss or wrong answer. It found one bug, one false piece of advice, and three aims that are not met to the letter.

## What was wrong

| What | Now |
|---|---|
| A Kubernetes secret left out `chain.json`. After a move or a repair the roster has no signature, so a pod made from a folder that had run did not start. A folder that a command writes escaped by luck: it keeps the last *signed* `roster.json` | The secret has it. `TestAReplicaThatHasMovedRunsFromItsSecret` failed first |
| The guarantees said to protect an old folder from retired keys by copying `roster.json` into it. A folder with a chain ignores that file | They name `chain.json` |
| The model closed a tie between two promises as the design did, and not as the code does. It had no retired key among the grants | It has both. All five deeper searches of the rounds still find nothing, the largest in 20,757,339 states |
| The design guide was behind the code on the crowd after a pause, a sixth checker, spare votes, a small memory cap and a learner's time limit | Corrected. Its other numbers were compared with the code's constants, but for measured ones |

## Aims that are not met to the letter

**Draining never leaves a shard with fewer than three sound replicas.** It never has fewer than three copies. But the old place is closed before the promotion, and the learner then starts again under its new name. In each of six drains, `status` showed two ready replicas of three for about a second, or a little more. [The drafts without a closing](../unattended-repair.md#what-a-seat-must-know-before-it-promotes) lose a spend or stop the shard. The gap was not measured on a large tree.

**The guarantees have fewer exceptions.** They have as many: 21 under "Where they stop" in the seventh release, and 21 now, apart from the limits that came from the README. The worst is gone, as a wiped certifier is no longer one of the two faults, and [some are new](retired-keys-and-the-losses.md#the-guarantees-against-the-seventh-release). The assumptions about clocks did fall, from two to one.

**Two silent certifiers do not stop a replacement's rounds.** They no longer do while it waits for approvals. They still do if they fail [while the seat is empty](../changes-by-the-chain.md#the-vacant-seat), which is a known issue.

## What held

| Aim | Evidence |
|---|---|
| The model finds no fork, and finds one without any rule | All its default searches. Each of 28 rules is needed. It still lacks a newcomer that [signs before its stamp](../generations.md#where-it-differs-from-the-design), forged proofs of marks, and a leader's reasons to step down |
| Two `move`s at once | `TestTwoMovesAtOnceRetireOneReplica`, `TestNoReplicaRetiresOnTheWordOfOneCertifier` |
| A follower that missed a rotation | `TestAFollowerThatMissedARotationAndThreeReplacementsStillVotes` |
| An old backup's archive | `TestARecoveryFromAnOldBackupAsksForNoArchiveThatWasLeftLongAgo` |
| The 20 s after a `grow` | `TestAShardThatGrowsBesideTwoDeadSeatsOutlastsAReplica` |
| Four sites from the manual | `test/manual/machines.sh`: twelve machines and 52 private keys, of which none is on two. The archive's credentials are copied, and the script has no firewall or systemd |
| A hundred repairs in a row | In simulation: 927 simulated seconds, and a roster of 8,340 bytes |
| A switch under load | `TestANetworkUnderLoadSwitchesForthAndBackWithAMachineDead`, with none of 6,802 spends refused |
| The seventh release upgrades whole | Its program ran a network of two shards through a move, a `grow`, a split and a rotation. This one came up on the same root, and did all that again |
| Its scripts keep working | No flag of 430 is gone, nor any JSON key, alert, or exported Go declaration. In that run, both programs gave the same keys and exit codes wherever the network's state was the same, and this one has every metric and label. `lookup` and `prove` were not compared |

### A machine with replicas of two shards is destroyed

The operator's folder was moved away each time. Both shards regained three replicas, the old machine came back and set its folders aside, and the promise checker passed.

| Where | Runs | Spends | Refused, expired or *unknown* |
|---|--:|--:|--:|
| The end-to-end test, on one machine, at 200 a second | 6 | 39,340 | 0 |
| Twelve network namespaces. The machine's link was cut before its processes were killed, so no peer was told. It had two followers and a gateway | 2 | 105,002 | 0 |
| The same, and it had a leader and the sequencer | 3 | 242,265 | 0 |

Each of the last five also drained another machine under that load. A sixth is left out, as its script restarted the machine before any repair.

### Liars on real processes

Two certifiers signed anything, and the sequencer proposed two roots at times, under 150 spends a second. Each of three runs played ten faults in a random order:

- one certifier wiped, or two together, or one restored from a backup;
- one wiped and then killed as it rejoined, or wiped beside a liar that garbled its replies;
- one wiped while a slow peer was frozen with votes on their way, twice;
- one wiped together with a shard's leader;
- a liar that was wiped again and again;
- two copies of the operator's folder that raced a `move`, beside a wipe.

All 22,141 spends got proofs, the checker and an audit passed, and all seven certifiers ended on one entry. These liars have no control for the chain's own votes, so only the simulation and the model have tried that.

A fourth run replaced certifiers beside the two liars, and its second replacement never began. That control stores no handover, so the liars approved for an epoch that was over. A replacement needs five of the other six, so any two can hold it up, and rounds go on.

## A second reading of two later fixes

[Their author's account](retired-keys-and-the-losses.md#what-broke) has the reasons. Nothing needed changing.

| Fix | Why it holds |
|---|---|
| A stranded term ends beside liars | Liars cannot end a sound term by it. Their notes are only added to five that were verified, so the proof falls short only once a key is retired. A new term has new notes, so one replacement ends one term at most |
| A follower verifies a short mandate again | A lying leader can now swap its grants by a heartbeat. The model already lets it show any three at any step |
| An old copy that drops a maker restores no device | The count stays odd until a folder whose own edition listed the device leaves it out. So `--undo` works, and so does removing a maker on purpose |

A follower that verified all five grants does not do so again when it learns of a retirement. The liar gains nothing by that, as it could have struck when it showed them.

A hundred new seeds each of themes 133 and 134 passed. On real processes, three certifiers were replaced in turn, once in a quiet network and once under load with a seat dead. No shard changed its leader, and none of 15,176 spends was refused.
