# A power cut during a change stopped the network, though every disk was intact

**Found by** the tester of power cuts, a model, on joined machines whose ext4 disks lost all that was not synced.

**How it showed.** The power went during `gateway add`, `certifier replace` or `upgrade switch`, after a certifier had stored the entry and before five had signed that they had. Every machine came back, and no round followed until five certifiers were resumed by hand.

**Cause.** A circle. A certifier obeys an entry once it is chosen, so after a full stop it waited for that entry's nodes. Machines start those nodes, and replicas change programs, only once the entry counts. And a certifier that waits ran no part of the chain, so it never signed *installed*.

Searching every kind of change for the same circle gave two more:

- The certifier that is moved can be the only one that has stored the entry. It exited at its next start, and the others waited for it under the old roster.
- On a local network the operator's command puts a new node's folder in place, after the entry counts. A cut between the two left the network waiting for a node that `up` did not know.

## The fix

- `rosters.Waiter` runs while `ops/rollback` holds a certifier back. It signs *installed* for the entry that the node has, if the data is intact and the entry lists its incarnation. It collects five such signatures, and announces the entry. It has no vote on the next.
- A moved certifier shows its entry to the others until it has proof that this counts, and only then exits.
- `up` puts in place a staged folder that an entry lists, once that counts, as any operator's command would.

**Why the guard is no weaker.** The wait exists to stop votes by seats that have gone back. *Installed* is no vote: five commit votes have already chosen the entry, and the statement is true of the process that signs it. Once the entry counts, the network is in the state that the same cut would have left a few milliseconds later, and the wait is for the same nodes as before. A node that has run on still answers with its later entry or round.

## What else was considered

| Option | Why not |
|---|---|
| Wait only for the nodes of the last entry that counts | After a rollback to that instant, the new node may be the only one that ran on. It also leaves the two programs of a switch apart |
| Let machines obey an entry that is only chosen | A successor could act while its predecessor still gets five answers |
| Start the whole certifier, and pass it the chain's messages, as after a failed switch | A seat on a snapshot would vote again at a height that it has voted in |
| Carry the signature in the wait's own answers | Those do not pass between two protocols, and seats that run already send it in their reports |
| A seat takes no uncounted entry that removes it | Folders of the last release can already be in that state |

## What it costs, and what is left

No format or message changed. A waiting certifier sends six small messages every 100 ms, only while its entry does not count. A moved certifier may exit half a second later.

- A new node that needs a person still holds up a start: a certifier whose key has yet to be put in its folder, a folder that has yet to be copied, or a gateway or checker in a read-only folder that has yet to store a round. From the others' disks, none can be told from a node that ran on after a snapshot.
- A switch *back* to release d27be63c ends in that program, which has the bug.

## Tests

- The simulation's theme 140 has eleven kinds of change, and cuts all power at one of seven steps of each of their entries. `TestEachChangeSurvivesAPowerCutAtEachStep` plays all 77. The planted bug `chain-entry-cannot-count-during-the-wait` is the old behaviour, and the first seed catches it.
- `TestSeatsThatWaitMakeTheirEntryCount`, and `TestSeatsOnCopiesDoNotMakeAnEntryCount` for the guard.
- `TestACertifierHandsOnItsOwnMoveAfterAFullStop` and `TestUpFinishesAChangeThatAFullStopInterrupted`.

A first draft of the theme cut every entry without end. No newcomer was ever admitted, since each cut makes it draw a new number. It now stops after four.

On real processes, rounds resumed in 2 to 7 s after a cut in each of: `gateway add`, `checker add`, `replace` of a gateway's machine, a certifier's replacement and its move, `split`, each of the three entries of `move`, `operator rotate`, and `upgrade switch`, `switch --back` and `finish`.
