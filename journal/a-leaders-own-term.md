# A leader cannot undo its own term

**The problem.** [Links](marks-bind-the-entries.md) bound earlier terms. In its own term a leader could still give its two followers different entries and call both marked. The shard then stopped, or went on without accepted spends. A replica that lies is outside the fault model, but this was the last known loss.

## What can be promised

*Accepted* is the leader's word to a gateway, and the gateway's to a client. A leader that is lying already can say it of anything, as a gateway can within the fault model. So the promise is about entries: **once five seats have noted an entry, one lying replica can neither replace it nor have a round pass over it.** It can still hold its shard up until that entry's spends expire. A [second reading](reviews/marks-and-signers.md) found two more ways to replace one, which are closed, and one that is open.

A gateway could be made to check the word. A follower would hash each spend, keep a table of pending states to show that it comes first, and send a second answer. That costs a follower about what admission costs the leader, and buys nothing: the liar offers no slice until the deadline, the spend is proved expired, and a rival wins all the same.

## The design

| Who | Rule | Code |
|---|---|---|
| A link | Hashes the entry's digest, so a seat can follow links with 32 bytes an entry | `fence/chain.go` |
| A seat | Notes a mark only if digests lead to it from the seat's last, or from a later entry that five seats have noted. It signs its own last mark in answer | The same |
| A grant | Names what the seat has noted itself, beside the highest mark that it has heard of | The same |
| A leader | Verifies five answers, and sends them to its followers as a *proof* | `fence/tally.go` |
| A follower | Marks only on a proof of links that it holds, or on a certified round | `shardlog/proofs.go` |
| | Never drops an entry for the leader that wrote it. It leaves a branch of its last term only when shown digests that lead to three grants | `shardlog/links.go`, `trace.go` |
| A candidate | Drops its entries from the third mark that contradicts them, so that it can vote for their holder | `giveWayToRival` |

Two sets of five share a seat, which checked that the later mark leads from the earlier. So a term's marked entries are one log, and one of any three grants covers it.

No round trip is added. The proof takes the place of the empty append that announced a mark.

## The first draft, and five ways to break it

The draft had only digests, signed notes and proofs. All five breaks were found on paper. Each is now a test with a planted bug.

| Attack or accident | What went wrong | Now |
|---|---|---|
| Two seats that missed the entry note a longer rival. A third restarts | It takes the highest mark on one peer's word, so three grants name the rival | Grants name the seat's own mark |
| The third seat is wiped instead | It has no mark of its own, and cannot tell the branches apart | Its grants name none until three peers have noted the same mark. It notes only what at most two peers' marks contradict |
| The leader withholds the proof, and sends the only holder another link | The follower dropped its unmarked entries, to get them again | It bans that leader |
| The leader forks *after* the entry, has three seats note each branch, and shows each follower the other's grants | Each dropped its tail, with the entry in it | A trace first |
| The forged log is the longer | It cannot be elected, and votes for nobody | It gives way |

The draft also let a seat skip marks at a certified cut. Rounds can stand still for want of that very seat, and the leader would have to keep every digest meanwhile. A proof needs neither.

## Cost

`go test ./internal/consensus/fence -run '^$' -bench 'Proof|SignNoted'`, on one core of a shared Xeon with IFMA, the worse of two:

| For each mark | Time | Who |
|---|---|---|
| Sign a note | 15 µs | Seven seats |
| Verify five | 40 µs | Three replicas |

That is 0.23 ms a mark, and about 0.1 ms on the way to a cosignature. A busy shard makes some 21 marks a second, so at 90,000 spends a second it adds 0.05 µs to each, by calculation. The most that a shard marks is 200 a second, or 5% of a core over ten machines. An idle shard signs and verifies nothing.

In three paired runs of one shard at 15,000 a second on four crowded cores, all servers took 98.5, 102.5 and 91.9 µs a spend before, and 100.6, 104.2 and 92.6 after. That is 1 to 2% at this rate, and within such runs' noise.

## Options

| Option | Why not |
|---|---|
| Seats send unsigned notes to every replica | Fourteen more messages cost as much as the signatures. A follower that is cut from the seats could not cosign, and a seat could not skip |
| A MAC for each follower | Nearly free, but it needs pairwise keys, and the leader cannot tell which five will convince |
| A second phase, so that no seat notes a rival | A round trip on every wait |
| Both followers acknowledge | No shard could lose a replica |
| Three notes mark an entry for a follower | Three and three seats can note two branches |
| Without a trace, keep whatever any grant names | The liar shows only three grants, or has both branches in every five |
| A trace before every replaced entry | A replica that returns with a stale tail would have its leader hash a gigabyte. Marks of a later term are safe without: an honest follower held the entry when it acknowledged them |

## Two stalls went with it

A mark that two seats noted, and [every log replaced](reviews/vouched-entries.md#two-stalls-that-remain), spread to all seats as they restarted. Logs without the *vouched* bit, and followers that were behind, took it for an accepted one. It now spreads only as a position, which any later term passes. A candidate also waits 150 ms for grants that it holds before it uses ones that it has only passed. A mark of an earlier release has no link, and so protects no data. It is now judged by position alone, as that release did.

## What remains

- **A liar can hold up its shard,** for as long as it runs. If it leaves a longer rival at two seats, the shard also waits while a third seat is down. If a third restarts and hears of that rival before the next election, no log reaches five grants, and the shard needs `recover`. To close that, an intact seat would have to ignore its peers' marks, which are the guard against snapshots.
- **A second liar.** A lying seat's grant can be one of the three, as can a retired key's, and a second replica can acknowledge anything.
- **The two stalls,** by reasoning, if a seat is wiped while a liar shows the replaced mark beside the two that noted it, and both liars then name it in their grants. The *vouched* bit stays for that case, and fails in it as before.
- **A follower that was fed forged entries** takes them for marked if a round with the true ones is certified first, as a cut names only a position. It misses the round's root, and copies that round from a peer.

## Evidence

`TestALeaderThatForgesItsOwnTermsEntriesLosesNoAcceptedSpend` was an expected failure. `shardlog/branches_test.go` plays each attack, the simulation's theme 124 plays the plain one on whole networks, and `test/planted/branches.go` takes each rule away.

`test/model/branches_test.go` searches every execution of one term with five logs, two followers and a wiped seat: 38,451 states. Without any one of six rules it finds a loss. The sixth came later: [a retired key's grant names no mark](retired-keys-and-marks.md). It leaves out generations, elections and the code.
