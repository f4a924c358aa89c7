# Dead shards' proofs, when seats get entries before their marks

**Problem.** A leader streams each entry to the seats as it logs it, and a busy shard's last step may take entries that are not marked yet. A later leader can replace those. [The proofs for dead shards](bugs/dead-shard-leaves-accepted-spend-unsettled.md) were designed when seats saw only marked entries. The simulation passed, but nobody had argued that the two fit.

## The argument

Nothing that a seat carries is trusted: the gateway and the client verify the branch against a certified root. So an unmarked entry cannot cause a false proof. It could only cause a false *accepted*, or hide a true proof. A seat holds four things.

| A seat holds | Why an entry that is never marked does no harm |
|---|---|
| Receipts | They alone can make a gateway say *accepted*. They leave only after the mark, and for an inherited entry only once five seats know its deadline |
| Entries | They are used only to check steps, and an unmarked one only for steps of its own term. The carrier never reads them |
| Witnesses | They are found by the subtree root that they lead to, going back from a certified root. A root fixes its leaves, with their rounds. So a step of a lost entry is on that way only if the certified round has the very same leaves, and is then as good as the certified step. A seat checks a slice's steps in order, so it has the earlier ones too. No step is offered before its cut is marked and three seats have saved it, so each certified round has an honest holder |
| Absence proofs | They are true of a certified round, whatever becomes of their entry. They are dropped when a cut passes their index, which for a lost entry is too soon. That spend was never accepted, and if it is logged again it gets a new proof |

## What the argument broke

The last row failed. The index of absence proofs had one place for each state. Suppose that a deposed leader's proof, for lost entry 5, comes after its successor's for entry 7. It took the state's place. When a cut passed 5, the place was deleted, and the proof for 7 could no longer be found. The spend was accepted, and would end *unknown* if its shard then died. The index now lists every entry of a state. `TestALateProofForALostEntryDoesNotTakeTheOtherWithIt` failed before.

The simulation's theme 97 kills a shard at, or just after, the loss of a leader with such a step. It found nothing more in 56 seeds, and never met that order of messages.

## Two alarms

**"Unsettled" in the recovery of every shard.** That test on real processes failed in about one run of ten on busy cores, and unmarked entries were the first guess. One record showed otherwise. The rounds had paused for 13 s, so the deadline came 14.9 s after the spends were sent. Their clients' own timeouts of 15 s ended within 80 ms after that round was first seen. Every client that waited 100 ms had its proof. The checker allows a proof 1.5 s, but allowed a timeout none. It now excuses a request that ran for the SDK's whole timeout and ended within that time. A shorter request, or a later end, still breaks the rule.

**Deadlines under ten rounds ahead.** A tester saw 69 on crowded cores. A deadline is ten rounds past the one that the leader has *applied*, and gateways hear of a round before the leader has stored it. Ten is an upper bound, and the hold keeps a live shard's spends from expiring, so this breaks no promise. It has one cost. An SDK believes an expiry only after six rounds' time. So if a leader is five or six rounds behind, accepts a spend and then dies, the client reports the proved expiry as *unknown*. Counting from the newest verified round would help only a leader that is slow to apply, and [such leaders are slow to verify too](bugs/lagging-leader-logs-spends-past-their-deadline.md). That was not tried, and is in the known issues.
