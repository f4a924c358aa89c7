# Nodes on a disk snapshot certified a state twice, if the holders were six seconds late

**Found by** a model's reading of the guarantees, which admitted it. The tester of the core's known bugs (a model) then showed it on real processes.

**How it showed.** Five certifiers, two replicas and a gateway went back to a snapshot of their ext4 disk. The other four nodes started later. After 6 s rounds went on, and a spent state was certified to a second payload. Both proofs verified.

**Cause.** After a full stop, [silent nodes got a limited time](../going-back.md), and were then taken to have nothing later.

**Fix.** The timer is gone. When no peer has seen a round since its own start, a replica waits until every certifier, replica and gateway has answered, and says which have not. Only `resume --last-state` ends that, and only for the nodes that it had named. A blanket word would have been worse than before: with no timer, five quick certifiers could outrun a holder that started a second later.

A certifier on its own intact data waits for the certifiers and gateways, but not for the replicas. That is safe while shard 0's replicas are honest, as no round is certified without them. It lets `recover` work when shard 0 was destroyed in the power cut, and a dead replica needs no word from the committee's seven operators. I first had certifiers wait for all, and changed that on reading the tests of recovery.

That opened a hole, found by reading. A certifier that had started could hear of a stored round from a peer, take the rise for a sign that rounds go on, and let the replicas in. A certifier now counts a rise only once it has been asked to vote (`TestAnOldRoundIsNoSignThatRoundsGoOn`).

**Tests.** `TestNoTimerEndsTheWaitForASilentNode`, `TestTheWaitOutlastsAnyStop` and `TestTheOperatorsWordCoversOnlyWhatTheNodeHadNamed`. In the seeded `TestSnapshotsCertifyNothingThatOneHolderRemembers` the holder now comes up to 30 s late, not 4 s. `TestARunningNetworkWaitsForNoDeadNode` holds the other side.

**Cost.** "Any quorum resumes with no operator" now holds only while three certifiers, or most of shard 0, have kept running. After a stop of everything, one dead machine holds the network until it returns or `resume` is run: on most of shard 0 for a dead replica, and also on five certifiers for a dead certifier or gateway. A new network needs all its nodes for its first start. One lying node can hold a cold start in the same way. So can the replicas that a thief of the operator's keys listed and never ran: if the thief has also stopped every node, `operator rotate` needs `resume` beside it.

## What I tried, to keep the promise

All were argued, and none was built.

| Idea | Why it fails |
|---|---|
| Go on if the archive has nothing later | The archive may have been out of reach since the snapshot, or on the same storage. A tester's script does the first |
| A lease in the archive, for the next K rounds | After every power cut the lease reaches past the nodes' round, so it rules out nothing |
| Write each round to the archive before it is shown | Sound if the archive did not go back too, and also against snapshots of memory. But rounds then pause in any outage of the archive, which breaks another promise. If they go on unwritten in an outage, a snapshot from its start knows nothing of that |
| A mark of a clean stop | A snapshot of a stopped node has the mark |
| A note in memory that outlives the process, as in `/run` | Helps when processes are killed, but not in a power cut, which is the case that matters |

## What no fix can reach

Take two histories. In one, the network stops at round N and starts again. In the other it runs on to M, and then every disk that it can reach, the archive too, is put back to N. Each node reads the same bytes and gets the same messages in both, so it acts alike. The first must resume, so the second does. Only a witness outside, such as a client's proof, tells them apart.

The same holds for an untrue `resume --last-state`, where the second history has its holder silent, and the first has it destroyed.

## Still open, and not impossible

- Snapshots that include memory. Those nodes never start, and so ask nobody. A late holder still stops them, but only afterwards. Writing each round to the archive first would close this, at the cost above.
- A holder whose volume is not mounted answers from an empty disk. [A copy waits for it](copy-written-over-same-files.md), and a snapshot does not: that would make every wiped or restored committee wait for its operators beside an intact shard 0.
- A lying replica of shard 0 can lead old certifiers on while the only holder is another, silent replica.
- A certifier stores a certificate only with its next vote. As the only holder, it may show one round less than it had seen.

**Checked by a new tester (a model).** The argument holds when every holder has gone back, and for an untrue word about a silent node. The claim that nothing is certified twice while any node remembers does not hold: checkers now keep spends and are not asked, a node that joined since is not heard after a rotation, and the answer of a node whose volume is not mounted counts. The last is a trade, not an impossibility. A read-only gateway now holds up a cold start. The two tests of a quorum that resumes were not wrong: they held a promise that this fix withdraws. The unit tests' world now gives the operator's word every 5 s, so its older tests cannot catch a node that is held without need. All these are open.

**Since then** these were fixed: [checkers](running-checkers-are-not-asked.md), [a rotation](rotation-silences-a-holder.md), [an unmounted volume](unmounted-holder-frees-snapshots.md), [a read-only gateway](read-only-gateway-stops-a-cold-start.md), [a lying replica](lying-replica-leads-old-certifiers.md) and most [snapshots of memory](snapshots-of-memory.md). The unit tests' world gives no word by itself any more. A test that starts only some nodes waives just those that are down. That showed one test whose node had been let past a running liar.
