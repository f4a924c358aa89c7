# Slices follow a plan while rounds have stopped

**Problem.** A seat stores every step that it attests, and only later rounds free the room. Each failed ballot and each new leader builds the waiting spends again, in other steps. So [a long failure filled the seats](bugs/long-failure-fills-the-seats.md).

**Decision.** Delete nothing, and make the repeats equal. After ten seconds with no round, or when the seats are short of room, a slice's steps depend only on the log and on the roots that it stands on. A seat reads its copy back, and stores a step only if that is missing or damaged. [The manual](../docs/design/certification.md#when-rounds-stop) has the rules.

No stored format changes. A planned part is filed under the plan's name with no leader's, which the last release reads as any other. A part on the wire gains one optional number.

## On paper only

| Design | Why not |
|---|---|
| Free a build once a later one of the same entries has five attestations | An attestation names no ballot, and a header that was prepared can come back in any later one. So the older build may be the one that is certified. If the shard then dies, the later build's witnesses describe a tree that never was: its steps end elsewhere, and its leaves may name another round. The archive would also lack that round's spends |
| The same, and compute the older tree from the later witnesses | It needs each leaf's entry, which the stash does not have, and a second way to carry proofs |
| Let attestations lapse, so that old builds can go | A header that was prepared in time could still be certified at any later time |
| Keep slices through ballots, and never build again | Each new leader would still store a copy, and in a failure the lead moves often. A slice that a seat got wrong must also be built again |
| Plan every slice | Ordinary steps follow the window and the round's clock, which is what keeps proofs quick |
| Plan, and go on building on uncertified rounds | Each ballot seals the first round at another step. With 16 steps and three rounds above, that is hundreds of plans |

## Details that mattered

- A plan counts leaves. Weights include the costly buckets, which only the leader that logged an entry knows.
- The entry that begins each term is not part of the name, or every leader would have a plan of its own.
- A plan's steps cannot be joined, so a round that is due takes them one by one, past the window.
- A killed seat may have written a copy and not synced it. It syncs such a file before the copy counts.
- The kept spends are now read in the order of their steps, as a damaged step's second copy lies behind those that follow it.
