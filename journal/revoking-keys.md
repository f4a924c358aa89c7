# A seat revokes keys, and not lists

## The problem

A seat's list of checkers had one serial, and the peers remembered the highest. But copies of a certifier's folder can each be edited, and then no order of whole lists is right. Four rules had grown around that: an addition on a doubtful folder took the next serial, a withdrawal there dropped every other checker, a dispute took the next serial too, and the command guessed whether the folder was current. [The last](bugs/new-key-from-a-spare-folder-revokes-nothing.md#a-revocation-by-dispute-could-be-undone) still let a robbed key count again, on real processes.

## The design

- Each approval has its own serial, which later edits leave alone.
- Each change signs one revocation: this key never counts again, nor any approval of this checker before this serial.
- The folder, the certifier and its peers all take the union of the revocations that they see. A key counts if it is listed and none covers it.
- `checkers-newest.json` merges each `checkers.json` that the folder is given. Of two keys for one checker, a later approval replaces the held one. An earlier one is a dispute, and both are revoked.

All four rules are gone. An edit on an old copy now takes effect, and touches no other checker.

## Options

| Option | Result |
|---|---|
| Add 1,000 to a dispute's serial | Passes the test of that case. Two disputes in two copies still undo each other |
| Revoke only the key | My first plan. On paper it loses what the old design had: `withdraw --node` in a spare copy revokes the key that the copy knows, and not the one that replaced it since. A new key approved in a fresh folder revokes nothing |
| Only a floor for each checker | It is bounded by itself, but rests wholly on the clocks of the copies' machines |
| Revoke both keys whenever lists differ | It needs no clock. But an operator who has lost a container's folder, and approves new keys in a fresh one, would have to do so twice |
| Refuse revocations past a limit | A seat could then no longer revoke a stolen key |
| Keep the newest 256, and void approvals older than all of them | Chosen |

## The bound

A lying seat can sign any number of revocations. Keeping the newest 256 by serial is still a union: the result does not depend on order. A dropped revocation covered only approvals older than the oldest one kept, so a full set voids all of those, and nothing comes back. That needs no further signature or message.

A peer keeps about 40 KB for a seat at most. It verifies at most 64 new revocations from a note, and takes four notes a second. Seats that agree send a digest and no list.

The cost is that a key which outlives 256 changes of its seat's other keys must be approved again. Beside four checkers that get new keys monthly, that is a key left alone for five years.

## Earlier releases

Their withdrawals exist only as a list's serial. That serial stays in the file as a floor, and is the serial of each approval that the list had. So an old copy's keys stay under the peers' stored floor, even when a checker is added there. No file is converted.

## Tests

`TestARevocationByDisputeOutranksAnAmendedOldList` runs whole nodes, and failed before. `TestAKeyThatStoppedCountingNeverCountsAgainWhateverIsCopied` has three copies of a folder edit and overwrite each other at random. Five planted bugs cover the rules.

## What remains

- A revocation that no peer heard of, as [before](bugs/old-folder-revives-withdrawn-approvals.md).
- A key that is in neither the revoking folder nor the one that is given its list is ended by serial, and so by the clocks. It counts again if a third copy approved it by a later clock, and the certifier then runs in that copy.

Both were read again, and neither was changed. For the first, every byte that the seat can reach is as if nothing had been revoked, so only waiting for all six peers would help, and one could then stop it. For the second, an approval and a revocation from two copies look the same whichever came first, and only the clocks order them. A fix must have each approval name the revocations that its folder knew of, and let an unnamed one end it. That changes `checkers.json`, and makes an operator who approves keys in a fresh folder do so twice. It was not built.
