# Starting on a quorum

## The problem

After a full stop, every node waits for every other, as a silent one may be the only one that has not gone back to an old disk. So a power cut that leaves one gateway dead needs `resume` from five certifiers' operators and the network's. With 1,000 nodes that each return 99.9% of the time, that is 63% of cold starts.

No rule can skip a silent node and also survive everyone else going back: the nodes that answer read the same bytes in both cases. So this is a choice of assumptions, and it is off by default.

## The rule

It is in `internal/ops/rollback/quorum.go`. A waiting node goes on without the silent ones when all of these hold:

1. Five seats have answered this very wait, each from intact data, and each saying that its operator approves. A certifier must approve itself.
2. The roster names an archive, and it has been read to its end. A replica reads it itself. A certifier, which has no access to it, needs that from most candidates.
3. The archive has no trace of a round beyond those that the node has been shown, or that three seats have locked.
4. Some round is known. A first start waits for everyone.
5. Ten seconds have passed since rule 1 was met. No promise rests on that.

Nothing else changes. A later round that anyone proves is taken, the certifier still merges locks and marks from four intact seats, and a late node still shows its round.

## Why it is safe

Call a seat *hidden* if it lies, or is on old data that looks intact, as a disk snapshot does.

**With at most two hidden seats, nothing is lost.** Five seats locked the last certified round, and five noted each mark. Any five intact seats include three of those, so one is not hidden. It shows the lock, and votes against a rival. That is the argument by which a running network outlasts two dead seats, and it never needed the wait. Seats that know their data for a copy are not among the five, and are still bound by [the count](four-intact-seats.md).

**With more, the archive protects the rounds that it has.** If it has a later round, each honest replica finds that before it starts, and passes it on in the answer that says it has read. A majority of candidates is needed both to free a certifier and to sequence.

**So one further case spends twice.** It takes all three of:

- three or more seats that lie or are on snapshots;
- an archive that lacks a certified round, because it went back too, or was down, left or behind;
- every node that can prove that round stays silent for the ten seconds. (A seat that has lost its proof counts as silent.)

The default waits for that node. If there is none, the default spends twice too. When the node comes late, it shows its round, and the certifiers stop for good, as after an untrue `resume`. What was spent twice until then stays so.

**Who can turn it on.** An approval is a file under the seat's own signature, and a seat says so only over a connection that proves its key. The network's operator writes certifiers' folders, but has no such key. Two liars add two to the five, so three honest seats must have approved. [Made-up seats in a roster approve nothing](bugs/made-up-seats-approve-a-quorum-start.md), and an honest seat that has not approved still waits for every certifier, checker and gateway.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A field in the roster, which seats then approve | Two switches for one setting, and a rotation would have to judge a thief's change of it. It protects nobody, as five seats can fork anyway |
| Require all seven approvals | Two seats are dead when it matters, so their approvals would be copies held by others, and could not be withdrawn |
| Four intact seats, as the count has | Four include only two that locked, and both may lie |
| A certifier goes by candidates that have *started* | Their operator can waive the archive with `resume`. The seats would then go on with neither the archive nor the silent nodes, which none approved |
| Wait for a seat that claims a later round with no proof | One liar would hold every start. A replica's or gateway's claim is still waited for, as those are the network operator's own to mend |
| Wait whenever the archive has a trace beyond the newest stored round | A leader archives leaves before others have stored that round. If its site stays dead, an ordinary power cut would need an operator. Hence the locks in rule 3 |

## Wrong guesses

- **That an archive with any later round is enough.** I first stated the further case that way. Then every disk went back beside a sound archive, and two seeds of five certified a round twice: the power had gone before the last one was archived, and the seats went on from the one before. The default does the same when no node has that round. So the condition is that the archive lacks *a* round, and a sound one often does. The setting rests mainly on certifiers not being snapshotted. The archive only bounds the damage.
- **That the old advice could stay.** On real processes, `status` suggested `resume --last-state` during the ten seconds in which nothing was wrong.

## Evidence

In the simulation's theme 56, every node runs behind the guard and loses power, and one site of four stays dead. Any number of seats approve, the archive may be down, and two seats lie or are on snapshots or copies. Nine planted bugs are caught: five by that theme, within 15 seeds each, and four by the package's tests. The further case itself is `TestALateHolderStopsAQuorumOfSnapshotsThatHasGoneOn`, which requires both the fork and the stop.

On real processes, 27 nodes in four sites were approved while they ran, and all killed. With the site that stayed dead holding two seats, a new spend was certified 12.3, 12.2 and 12.0 s after the others were started, and an old one still conflicted. The dead site then rejoined.

## Limits

- A withdrawn approval came back with an old copy of the seat's folder, [until the peers were made to remember it](bugs/old-folder-revives-withdrawn-approvals.md).
- With a site dead, all five seats that are left are needed, so one liar among them can hold the start, as it could stop the rounds.
- A replica that claims a later round and then dies still holds the nodes that heard it, until `resume` or their restart.
