# Locks in the poll, doubted rounds, and symptoms

A model that wrote none of these changes read them for a loss, a fork, a wrong answer, or a way for two lying seats to stop the network.

## Found and fixed

**A fork was noticed later.** "Ask the candidates first about a doubted round" assumed that only candidates' answers matter. Only they can settle a doubt, but any replica can refute one. Say that all the candidates have gone back and certified again, and another replica returns with the old chain. The seats jump to its later round and doubt their own. The candidates settle that, and the holder is never asked.

| Who is asked at once | Time until three seats stop, in the 5 seeds of 30 where it took over 10 ms |
|---|---|
| The candidates | 1.2 to 3.1 s |
| Every replica | 0.16 to 0.43 s |

We first reasoned that the holder always speaks up as soon, and then blamed lost messages. The same seeds were slow with none lost. Now only a replica asks the candidates first. Its doubts come from looking at the archive, which was the cost that the change removed. That saving was not measured again. Theme 71 and `TestALateHolderThatIsNoCandidateShowsAForkAtOnce` fail without the fix.

**One seat could advise the operator.** `status` printed a seat's text as its own, and added "Do as it says". A liar could so ask for `resume --last-state` on every node. Such text is now quoted, with a warning in place of that advice, unless a replica, a gateway or three seats say it.

**A liar could hide.** A seat that reported a slow disk, or any of six other symptoms, was no longer named for its false signatures.

## Two tests that were wrong

- **Seed 135** wanted round 19 kept, and the archive had reached 18. The test now reads how far the archive got. As for other holders, only the last round can be excused.
- **Theme 67's `not-pending`** was seed 11: the entry was marked 22 to 40 ms after six seats' snapshots. That is outside the fault model. Marks in the poll would not close it, since five of the six may be all that noted one. But the narrowed theme accepted no spend after the snapshots, which hid more. It does again, and each must be certified. Only the gateway's *pending* is excused for them. 100 seeds pass.

## Read, with no fault found

| Change | Why it holds |
|---|---|
| `Voter.Adopt` moves the tip | A Prepare on that base could make the same jump. The one new vote is for a header that already has five in that ballot |
| Crossed pre-votes | A replica withholds its grant for half a poll at most, and its peer asks again at each tick |
| Direct cosignatures, and the last beat | The whole offer is still verified, and followers are still asked only about marked cuts |
| Oldest proofs first | Each part has its own copy of what is asked, so an entry may be forgotten before all parts end |
| The log's headers, read early | A segment that is used again gets a new name and salt |
| A successor that starts before the old process is reaped | The file locks are released first, and no old thread can run by then |
| `wire.Symptoms` | Lists are bounded, and control characters dropped. Random reports from two seats get no other node blamed |

## The planted bugs

All 412 still applied. A first pass, with 20 or 40 seeds each, caught 377. Now 408 are caught, and so are eight new ones.

| Of the other 31 | What catches them |
|---|---|
| 6 | Another theme, within 15 seeds |
| 12 | Up to 413 seeds, three of them in another theme |
| 1 | Its regression seed. It named a test that does not exist |
| 12 | A unit test, of which five are new |

Ten of those twelve are rules of flow whose load scenario now passes without them. A unit test shows that a rule acts, and not that clients need it, so these may be rules to delete: `hurry`, `early-steps`, `shard-last-mark-counts`, `shard-rate-climbs`, `shard-window-as-capacity`, `shard-one-step-is-no-queue`, `dispatch-clogged`, `outage-restarts-the-waits`, `outage-keeps-the-window` and `quiet-shard-puts-off`. The other two are `light-load` and `any-peers-lock-adopted`.

**Four are not caught.**

| Bug | Tried |
|---|---|
| `without-shard-share`, `without-shard-share-of-lookups` | Their scenarios meet every target, and their package's tests pass |
| `without-outage-counts-twice`, `without-outage-keeps-the-usual-rate` | Unit tests fail, but their scenario cannot judge. With no bug, seed 2 of `committee-stands-still-near-peak` leaves 0.03% of questions unanswered |
