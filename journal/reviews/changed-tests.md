# Are the changed tests as strict as before?

A model that wrote none of the changes read every hunk since c3b7a17e that alters or removes a line of a test, a vector or the list of known misses. Where one looked looser, it ran the old form against the new code. Figures are from one run each, and the verdicts are model-labelled.

## Put back

| Test | Had become | Now |
|---|---|---|
| The admitted rate | Within 2% | Within 1% |
| A gateway that keeps up sets no limit | Warmed up, with answers 450 ms late | Also from its start, at 800 ms |
| A lasting excess is limited | In 30 s, after a new preamble with a stall | The old test passes unchanged, in 5 s, and is back. After the stall it takes 19 s, so that case allows 20 |
| A limited link recovers | 4 s to find it full | 2 s |
| A split over 2 Mbit/s | 1 million leaves | 2 million, in three times what the link needs. The script allowed five, but used real TCP |
| Ground IDs do not fill memory | 24 shared bits | 16 and 24. Partitions are now cut at 24 bits, so that is the worst case |

**A safety test had been eased.** `TestSnapshotsCertifyNothingThatOneHolderRemembers` forbade any round to be certified twice, and came to excuse a last round whose announcement the holder missed. The old form fails on seed 4, where the holder is a replica. No disk then has the round, so that form asked for the impossible. But the excuse also covered a certifier, which has its lock. It no longer does.

## Kept as open tests

**The first five passed before. They are regressions, and listing them fixes nothing.** The first four feed signs to the controller alone, and were not repeated on a running gateway. The first three [have since been mended](../windows.md#three-regressions), and have lost the `Open` in their names.

| Test | Asks | Gets |
|---|---|---|
| `TestOpenANewGatewayRefusesNoSteadyLoadWhileAShardCatchesUp` | None refused | 16,527 of 54,000. The rewritten test first shows the gateway 2 s of finished spends |
| `TestOpenAWaitToBeReadRefusesARisingLoad` | A tripled load that waits 300 ms is cut | None refused. The rewritten test lets any load wait 600 ms |
| `TestOpenASurgeIsLimitedThoughOtherWorkFillsTheCores` | 17,100 of 40,000 a second admitted, as 10,000 finish | No limit in 3 s |
| `TestOpenADeepQueueCutsAKnownRateAtOnce` | A third off in 200 ms | No cut. Its successor allows 2 s for a half |
| `TestOpenALostHelloIsRepeatedAsSoonAsAnyOtherDatagram` | 125 ms | 150 ms, [by choice](../bugs/link-full-of-packets-collapses.md). Most changes to the vectors follow from this |
| `TestAFullLinkKeepsServingAndRecovers` | 90% of capacity | 89, 91 and 110%. It had left the list by asking 80%. That stays as its floor, which was a third |
| `TestOpenALinkWithFiveTimesItsPacketsKeepsServing`, which is new | A tenth of capacity, and recovery | None of 22,905, and none afterwards |

## Looser, and left so

- **`TestAClientRestsAfterALateRefusal`** fails: 25 of 50 spends are sent at once, where none was. It pinned a rule that the client's window replaced, and a new vector pins that. What users feel is slow refusals, which the surge scenarios judge. Two other vectors of holding back got new inputs for the same reason.
- **Other rows of the rate's table** gave the old controller's own figures. With their inputs, an overload now gives 9,299 and not 10,000; answers that queue half the time 6,768 and not 10,000; a backlog under an overload 5,153 and not 3,600. The row for a queue that has gone finishes a twentieth of its spends, so a window rightly stays. Its successor allows 4 s, not 1.6, though with room for all we saw the limit go in 1.2 s. The rows for a light load's backlog and for clients that hold back were not replayed.
- **Four planted removals of gateway rules** are now caught by unit tests, and not by load scenarios, and the client's throttle by a surge of four times, not two. That shows that a rule works, but no longer that it is needed.
- **Level writes** left the list because the memtable lost its fixed bound. The new test reaches further with the same 10%, and says nothing of a store under a memory cap.

## As strict, or stricter

- The packet test's "room" is smaller than capacity, but 80% of it is a third of capacity, where a tenth was asked. It now asks for recovery too.
- A year of rounds keeps its hour, and now pays for listings and reads busy rounds. The rereading test only gained a round length.
- The leaf store's slow life grew, as its own check fails at the old size: too few merges are interrupted.
- The tests of first sends and of `onThreads` went with their code. The rest follow a new name, signature or contract, or add cases.

`shard-surge-4x` misses on seed 3, with 86.7% and refusals that take 0.72 s. It is in the known issues but not in the list, so `-seeds 3` fails. The list's six new lines of load are all for new scenarios.

## Repeated code

New code is one side of 64 pairs that share six lines. By their places, nearly all are imports, generated code or the heads of commands. The tests in `internal/cli/theft_test.go` and `outdated_test.go` could share the few lines that steal a key. Nothing in the product is worth merging. The search cannot see one idea written in two ways.

## A second audit, from 82c1ad0b

A model that had changed none of them read every change to an existing test, planted bug, known miss and CI stage. It ran only a few. Nothing was restored.

**Seeds.** `go test ./...` now has 4 plain seeds, one for each theme, 5 for each rollback story and one of failed reads. CI's stage `seeds` has the former 40, 10, 10 and 6, and covers every test that reads those flags.

**As strict, or stricter**

- Four tests of admission left the list of known misses with their bodies unchanged. Three load marks left it too, and one is excused on only one seed.
- The tests of recovery and of absence proofs changed only in names. No load scenario's mark moved.
- The wide network counts allocations on one thread, with no collection. Its limits are the same and it judges no times. It peaks at 624 MB.
- A crash on the way back from a switch must now be shown to have happened.
- A node leaves at 5.5 s, not 5.25. That pins a deliberate change, as exactly as before.
- Simulated phones keep their record in memory, and the modelled TCP obeys a reset. Their marks are the same.

**Looser, and left so**

| Change | Why it stays |
|---|---|
| Ten planted removals of rules are caught by unit tests, and no longer by load scenarios | The scenarios pass without those rules, so there is nothing to restore. Nothing now shows that the rules are needed |
| The snapshot story excuses a last round that the archive never got | The promise covers what the archive remembers. [A second reader](locks-doubts-and-symptoms.md#two-tests-that-were-wrong) found the test wrong |
| Theme 67 excuses *pending* for marks that six snapshots forgot | The theme is new and beyond the fault model. No other is excused |
| The switch tests ask `upgrade status` again until every node has answered | What each node says is judged as before, on the first full answer. One slow answer no longer fails them |
| The loaded switch no longer runs beside its package's other networks | Its load and its zero refusals are the same. Beside them it measured the machine |
