# Former keys, and a ceiling on terms

## The problem

A review moved a replica, and had one lying certifier show the others a claim to term 2^64−2 under the old key. The replicas outbid it, the certifiers stored 2^64−1, and Raft panicked when the next term wrapped to zero. No restart helped. We had let former keys verify for ever, so that claims and marks would outlive a move, and had reasoned that a liar "cannot invent" a claim. With a former key it can.

The storms never held such a key. With one given to their liars, seed 0 panics the old code.

## Former keys

The options were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| The roster records the term in which each key left, as the review suggested | The key can still sign a mark at index 2^60 in its own last term, which no log reaches, and certifiers take it from each other at start. Released rosters have no such term. The operator would have to learn it from nodes that may lie, while it is still changing |
| Also record the last index | The old leader goes on marking until it hears of the roster, so true marks would be disowned |
| Former keys never count | Certifiers that lose their disks while a shard is down after a move would never get its last mark back |
| A starting certifier does not count an answer that it cannot confirm | With five up, and one holding a higher mark by a former key, none would finish starting |
| **A former key counts for nothing, and three certifiers count for anything** | Chosen |

A signature cannot be dated, but three seats include an honest one, who took the statement over a connection that only a present key can open. No format changes.

Two things were missing from the first sketch.

**A stale roster.** A certifier that was down during the move takes the former key for the present one, just when it is merging its peers' records. Had it stored a forged mark, it and two liars would be the three who vouch for it. So one peer's word stays in memory, is not passed on, and is judged again when the roster changes.

**An honest refusal with a former key.** One certifier may have granted a later term to the replica just before the move. With two others down, the shard needs that certifier and would ignore it for ever. A replica that has failed anyway now steps towards such a word, 16 terms at most. A liar gains nothing while five honest certifiers answer.

## Present keys

| Option | Why not |
|---|---|
| A fixed highest term | It can be claimed, and then none is left |
| A claim carries three certifiers' signed word that they saw the term before | A certifier on an empty disk needs that evidence from one peer, so it must be stored, and it is signed by keys that retire: the same problem again. Released records have none, and Raft's messages would need it too |
| A bounded step above what the node knows | Nodes on empty disks know nothing. A key that pushes one node ahead step by step leaves a gap that takes as long to close |
| **The term is at most the clock in milliseconds** | Chosen. It needs no memory, and there is always a next term |

Honest terms stay under the floor of 2^32, so clocks matter only after a key has been misused.

## Networks that were already hit

A claim that was never marked is dropped at start. It overwrote the last real claim, so we cannot go back to that, and skip 1,024 terms past the last mark. A claim such as 2^63 did not stop the old code: the shard went on in that term, and certified cuts name it. A plain ceiling would have stopped such a shard at the upgrade, so the ceiling follows a log that is already past the clock.

## Checks

Five new scripted tests of the log and the storms fail on the released code. Two more pass on it, and guard what the new rules could break. 1,500 new storms passed, a third of them with a former key, and so did 2,500 runs of 300 nonsense Raft messages.

A network of real processes that the released program had stopped with the review's claim resumed under the new one, in term 1,026.

The simulation's new liar found an older fault next door. It answered a leader's first mark with a lower index, which with four honest answers counted as a mark of the term, so the leader started before it could read its predecessor's last entries. Answers below the first mark are now ignored.

## Left as it is

- A replica's *present* key can still stop its shard, with a false mark or false entries. Progress assumes that replicas only crash. The same goes for an old key that connects to a certifier which has not heard of the move.
- A shard that certified a cut in term 2^64−2 or later cannot elect again. It no longer panics.
