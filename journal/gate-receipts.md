# Only a certified receipt opens a gate

A tester (a model) found eight bugs in the first design of receipts. They had one cause: that design let three things each grant a part of an admission. These were a secret in a file, a claim in a process's memory, and a gateway's word that it had accepted the receipt. Each could be lost or copied without the others.

## The design

- A scan has one new random payload. It spends the ticket to it, and then a *receipt*: a second state of the ticket's own key. **It opens only if it sees a receipt certified to its own payload.** So no disk, and no copy of one, takes part in granting an admission.
- A scan that gives up after it has sent a receipt records that it did. That stays true in every copy. Only such a record lets a later scan pass that receipt and spend the next, whose source is a hash of the last one's.
- The scan's own record says only that it has not ended. A receipt whose scan never ends is *doubtful*, and the gate records that too. The scan that holds the receipt removes its record and then looks for a doubt. The scan that doubts does the reverse. So no ticket is admitted after it has been called doubtful.
- The payload has a tag, which tells a ticket that an earlier release bound, with no receipt, from one whose receipt is unspent.

Records are empty files again, and a store needs only the released `Add` and `Take`. With no `Has`, it is read by taking a name and adding it back.

## Where it is impossible to know

**A gate that dies in its receipt's round leaves the ticket doubtful.** Take any design, and the last spend that a scan sends before it opens. Compare two runs. In the first, the gate dies just after that spend has left. In the second, its disk is copied at that moment, the spend is certified, the gate opens and dies, and the copy is restored. Disk and network are the same in both, so the next scan says the same in both. It must not say *admit*, and *used* would be false in the first. The gate cannot open before that spend is certified, as one that is only accepted can expire, and the second run is then the same as a crash before it was sent. So every design that is safe under restores has about one round in which a crash is doubtful. Here it is the second of two.

**An earlier release's record is doubtful.** That gate spent no receipt, so a record that is still open and a copy of one that it took are the same.

Two more cases said *used* of a ticket that was never admitted: a crash just before the opening, and a restore that loses a scan which had sent its receipt. [Both are now *doubtful*](bugs/gate-calls-an-unopened-ticket-used.md).

## What it cost

- A scan takes two rounds, about 2.1 s where it took 1.1 s. A timeout must allow for that.
- A crash in the second round is doubtful. The release admitted the ticket, and the first design was doubtful only for some milliseconds, but both could admit twice.
- The ticket's key signs twice, and once more for each earlier scan that gave up after it had sent a receipt. The first two signatures are asked for together. A phone that signs only for its ticket's source must allow the receipts' too.
- A scan that ends undecided leaves one or two empty files, and one more for each 2 s that it waited for its receipt, until the operator clears them.
- A rescan at the gate that bound the ticket makes one more request.

## Options that lost, on paper

| Option | Why not |
|---|---|
| Open on *accepted*, and send the receipt again in the background | A gate that stops during the outage still admits twice after a restore |
| No receipt: open when the ticket is certified to this very scan | It takes one round, with a doubtful window of the same size. But a crash before the ticket's proof would be doubtful, which the release promised to admit, and a restore would use up every ticket whose scan is newer than the copy |
| A receipt's key made from public facts | A gateway could spend it first, and so use up the ticket |
| A receipt's key made from a secret in the record | That was the first design. The secret needs a disk block, can be damaged, and is lost with the record |

## Tests

Both SDKs stop a scan dead before and after each call to its store, and restore a copy from each of those steps (`crashesAtEveryStep` and `restoresFromEveryStep` in Go, and their twins in `gate.test.ts`). No state is shared between scans but the store, so a new `Gate` is now a true restart.
