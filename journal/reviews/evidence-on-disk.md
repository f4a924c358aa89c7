# Evidence on disk, read a second time

The change is [evidence on disk before *accepted*](../evidence-on-disk.md). Each fault below has a test that failed before its fix.

## Found and fixed

A leader needs three seats' word so that one is honest. The first three faults each let that one answer for what a power cut would take. An accepted spend could then end as *unknown*. None gave a wrong answer.

| Fault | Fix |
|---|---|
| A seat over a minute of rounds behind left a witness out, and still said that it was saved. With no sync to wait for, it would be among the first three | It takes no part from so far ahead. The leader's query gets it sent again |
| Such a seat kept absence proofs in memory only. If it caught up before the receipts came, it answered for both | It does not keep them |
| A seat that was killed between a write and its sync read the proofs back, and answered a new leader for them. Not syncing them was safe only while every answer followed a new write | It syncs what it reads back |
| A seat wrote each repeat of a deposit again. In a pause, with its answers lost, one entry of 100 spends grew the stash by 2 KB a second, with no end but the disk's reserve | A repeat is answered and not stored |

For the first, withholding only the answer was rejected: a step that five seats attested after catching up might then never be offered.

A wrong guess: `disk.Mem.Clone` does not show what a power cut leaves, as its copy is fully synced. The third test passed with no fix until it used `Crash(nil)`.

## The promise checker

The old rule was wrong. It gave a proof 1.5 s after the deadline round, yet blamed the network when a client's own timeout fell within that time. The guarantees allow that timeout after a pause.

The new rule was too wide. It excused any request of 15 s or more, so it passed two real misses: an expiry with no proof, and a gateway's *unknown* to a client with a longer timeout. It now excuses only a plain *unknown* that came within 1.5 s of the default timeout. A gateway's *unknown* in just that time is still excused, as the checker is not told who ended a request.

## The other changed tests

| Test | Ruling |
|---|---|
| `TestALostStepGetsInPastTheLaterOnesThatFillTheMemory` | Same limit, but one order of arrival. Three sendings were never promised for every order |
| `TestAHeaderIsCertifiedInSixHopsAlsoBesideTwoDeadSeats` | The limit on hops is stricter by 3 ms. The bytes are now those of a seat that answered among the first five, and nothing limits those of a later one |
| `TestAReplicaThatAwaitsItsTurnIsReadyOnlyOnceItHasTheNewestRound` | As strict. It withholds one more source of the round |
| `TestFarCertifiersAreNotOverdueOnceTwoNearOnesAreSilent` | It tests the wait itself, in place of a field. It would miss a wait of under 30 ms |
| `TestAnOutageOfTheCommitteeLeavesNoLastingHarm` | Stricter: all but the refused must be certified |
| `TestEveryAttestedStepIsKeptUntilItIsArchived` | As strict for the kept spends, whose loss it checks first. The witnesses rightly stay longer |
| The load model's shared address | True to one machine. But those scenarios, `bursts` among them, no longer show the cost of writing ahead once a seat is past its share |

## Cleared

- **An overtaken acceptance.** Only *refused* or *again* for the same try clears that try, and *unknown* puts the spend in doubt for good. `TestASpendWhoseAcceptanceIsOvertakenIsNeverRefused`.
- **Two seats that save nothing**, silent or answering only for receipts, stop neither acceptances nor offers. `TestTwoSeatsThatSaveNothingStopNeitherAcceptancesNorOffers`.
- **The last release's stash** opens, and is deleted in its time. Its own code wrote the file of `TestAnEarlierReleasesStashOpensWhole`.
- **Deposit numbers** start at random in each term, so an earlier term's match nothing. Read, and not tested.

## Still open

- The stash has no limit in bytes but the 1 GiB that it leaves free. In a pause, each retry of a spend that a leader has inherited adds a receipt, and a lying replica can add 256 MiB a second.
- The limit on the rate is one for all shards, so a lying replica can make a seat leave out the others' evidence.
- `askPartWay` was read, and not run at scale. Near a deadline it asks every seat for each spend in up to ten rounds.
