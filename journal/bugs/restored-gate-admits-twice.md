# A gate whose scans were restored from a copy admitted a ticket twice

**Found by** a review of the clients (a model), and shown on the real programs by the tester of clients' known faults (a model).

**How it showed.** A folder was copied while one scan was undecided. The ticket was admitted, the copy was put back, and it was admitted again. Both SDKs.

**Cause.** Only the gate's own disk knew that a record had been used.

**Fix.** Before it takes a record, the gate spends a *receipt*: a second state, bound to a payload that only the process's memory holds. A restored record finds its receipt bound to a payload that nobody has, and the verdict is the new *doubtful*.

- The receipt's key comes from a secret in the record. A key made of public facts would let a gateway spend the receipt first. The ticket's own key would need a second signature from the holder's phone, which released programs do not expect.
- Its ID begins with the ticket's first byte. My first version lacked that, so one dead shard would have stopped tickets of every other.
- A scan that has itself just bound the ticket knows that its record is no copy, and waits only until the receipt is *accepted*. A scan that finishes an older record waits for the receipt's proof.

**Options that lost, on paper.** Waiting for every receipt's proof doubles each scan's time, and makes a crash anywhere in that second round doubtful. Sending both spends in one round makes a crash before the proof doubtful. Both are far commoner than a restore. Tying a record to its inode misses snapshots and databases.

**Tests.** "after its scans are restored" in `TestEachTicketIsAdmittedOnce`, and "a record that is restored from a copy is doubtful". Both SDKs pin one receipt's state ID.

**Cost.** Two spends, two leaves and two counts against a quota for each ticket. A first scan takes one more exchange with the gateway, and a resumed one a whole round more. A process that stops between sending a receipt and taking the record leaves the ticket doubtful, and so does a holder who then goes to another process; before, that ticket was admitted. A doubtful verdict takes up to 5 s, in case another scan is only just ahead.

**What remains.** Each needs a restore as well.

- The receipt was *accepted* and never certified: the gateway lied, or the shard died in that second. Waiting for the proof would close this, at the cost above.
- Two processes with one set of scans send receipts for one ticket in the same round, the one whose receipt loses admits, and the other gives up before its proof and is still running at the restore.
- A store of one's own with no `Secret` call gets no receipts, as the released interface cannot read a record without taking it. Records that a released gate wrote have no secret, and what it admitted has no receipt.

**Checked by a new tester (a model), who found the argument only partly right.** An expired receipt could be sent again in the background, at no delay. An empty restored record admits twice, as nothing checks the secret, and a restore uses up a ticket whose scan is newer than the backup. *Doubtful* after a mere timeout or a clean stop is not a price that had to be paid, since that gate knows that it did not open. A full disk now shuts the gate. The tests are weaker than before in one way: their crashes now come before the receipt, and their "restart" keeps the process's receipts. All these are open, with scripts among the known issues.

**Later** [a simpler design](../gate-receipts.md) replaced this one.
