# Review of admission and answers

A second reader tried to break the changes of [shard-floods.md](../shard-floods.md), [accepted-questions.md](../accepted-questions.md), [gateway-admission.md](../gateway-admission.md) and [failover.md](../failover.md). None gave a false answer. Six faults lost an answer or a bound. Each has a test that failed before its fix.

## Found

| Fault | Cause | Fix |
|---|---|---|
| Two lost answers left a certified spend without its proof | A silent shard gets one copy at a time. An accepted spend asked twice whether it might send, and the first question used the copy up | It asks once |
| A retry was never answered, and kept its slot | It had joined a copy that was held for an inquiry. That copy then joined a third, and dropped it | A request that others have joined joins none |
| One message had every gateway refuse 99% of a shard's spends | The leader believed any count of spends that a gateway said it had refused | It believes twice what its own share explains |
| 500,000 forged copies of a pending spend waited to be screened, with a bound of 400,000 | The bound had become a term of the rate, which retries do not pay. Only the 0.8 s limit was left | Those that do not pay are bounded by number again |
| A follower that had fallen behind could get every inquiry | The least busy was asked, and such a one is sent no lookups | The furthest on is asked |
| An inquiry could name any number of states that fit in a message | Only the sender kept the bound | The rest are not looked up |

For the count, a fixed limit of 99 refused for each one sent was rejected on paper: a gateway that sent a fiftieth of the shard's rate could have kept a share of one half for ever. With the limit tied to the share, it must itself send half the rate. The simulation under load still meets its targets.

## Held

These rest on reading, except where a figure is given.

- **Refusals.** Only a spend that has never been sent is refused for a share or after an inquiry.
- **Order on a stream.** A refusal never follows an acceptance of the same tag and carries no checkpoint, so passing the proofs changes nothing that a client relies on.
- **Passes** skip admission only. The caller's limits come before them, and the signature check after.
- **Building on rounds that are not on disk.** The cuts are only a guess after a change of ballot. An offer counts only on its parent's cut and roots, and an overlay is applied only if it reaches the certified roots. The change had no test of its own, and now has one.
- **A stale share** lasts a second, and only the present leader's counts.
- **Elections.** No lease rests on the shorter silence. The deleted rules decided only who stands and when.
- **A wrong guess:** that a poll would often overtake its spend on the way to a follower. In the simulated shard, followers knew it at most 2 ms after its acceptance.

## Changed tests

- The test that a leader is saturated if it refuses spends at half its usual rate went with its rule. The rule came back without it, and no test of the package missed the rule. It is restored.
- The waits at which admission stops are longer than before: 2.75 s for screening, from 0.8 s. That is the new design, and the tests pin the new figures as exactly.
- The test of the bound on screening was as strict for new spends, and never covered retries. See above.
- The test of a narrow stream gave another stream 3 ms, where a batch is gathered for 6, and failed on three cores or fewer. Its 10 ms is right.

## Left

- A gateway that lies about a deadline can end a client's request as *unknown* within a second. It could already end one by refusing it.
- A follower that has only just been cut off from its leader looks as far on as the other until the next round.
- Anyone who knows a state's ID can use up its passes, after which questions about it take their chance with the rest.

## A later reading: stalls, and waits for a disk

- **Found: a stall of over 10 s left a spend *unknown*,** where it had been refused. The leader holds each try for 500 of every 550 ms, so one was nearly always out when the gateway gave up. Now a spend whose tries have all come back is refused in its last second, as *no quorum*. The test failed before.
- **Held, by reading.** Nothing goes round for ever, as the gateway's 10 s end it. A spend that is put off is not logged, and each copy pays like a new one. Only its tag is kept, and copies count as load, so a few thousand at most are held.
- **The changed test of late proofs** is as strict: the lone spend must still stay out, and a flood must be refused before the proofs come. The three tightened tests of the lead and the backlog only gained checks.
- **Left:** a spend is *unknown* if its leader dies while it holds the try. And a gateway now judges its link by lookups of unspent states alone, of which it needs about 64 a second. Lookups of lately spent states need no disk, but are left out too. With fewer, only the shards' own limits and the queue for each shard hold it back.
