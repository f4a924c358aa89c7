# What clients saw under repairs

A tester who wrote none of the code recorded what clients sent and got back while replicas were repaired, moved and upgraded, and checked the record against each promise. No run showed a lost spend, a fork or a wrong answer. One showed a stall, which is [below](#a-forgery-stops-a-network-of-one-shard).

The recorder and checker are those of [the last such review](recorded-beside-generations.md), and verify proofs with code of their own. Each network shared four cores with its load, and often with a second network. So this says nothing of speed.

## The promises

The five, and the further guarantees that a client can see, are checked [as before](recorded-beside-generations.md#the-promises). These are new:

| Promise | The check |
|---|---|
| A repair or a move loses no accepted spend | The five promises. Then one of the shard's other replicas fails, so that it needs the new one |
| The same, though a gateway or wallet would hide a loss by sending again | Acceptances name an entry. No index is accepted under two terms, and terms never fall. A doctored record breaks both rules |
| A repair gives up no only copy | A follower is cut from its leader, which then dies. The other follower dies or is wiped. No place may be given away until a holder is back |
| A replaced replica that comes back does no harm | It returns after the learner is added, after the closing or after the promotion: restarted, woken, reconnected, or on an old copy of its folder |
| The seats finish a change by themselves | No learner or departure is left at the end, also if the command was killed. In every roster, each shard has an odd number of replicas, at least three, on different machines |
| A forged spend in a large entry loses | A build whose leader adds one to each entry of 64 or more. Every round's count of leaves must be that of the states that clients signed |
| A key in an agent that fails is one silent seat | Real ssh-agents hang or die, up to three at once, while leaders die |
| An upgrade loses nothing | The five promises, through switches there and back and a finish, beside a repair and dead leaders |
| Rounds of 250 ms keep the same promises | The same rules |
| The new kernels and codec give the same answers | Every proof is verified by the checker's own code, and the archive's export must equal the read-back |

## Runs

`--repair-after` was 5 s. *Joined* machines ran their nodes from one service, with TLS and a token, and failed whole.

| Commit | Network | Round | Faults | Promotions | Acceptances |
|---|---|---|---|---|---|
| d8b0063f | 2 shards | 250 ms | Random ones, which break quorums | | 61,311 |
| d8b0063f | 1 shard, spares | 1 s | Repairs and a drain, with a second fault at a step | 4 | 25,951 |
| d8b0063f | 3 shards, 8 joined | 250 ms | Machines killed, paused, wiped and restored; a drain; a move; two replicas of three at once | 9 | 148,646 |
| d8b0063f | 1 shard, 5,000 a second | 1 s | The leader cut off at the closing; a lagging survivor; a move | 5 | 391,532 |
| d8b0063f | 1 shard, keys in agents | 1 s | Agents fail; three switches, one during a repair, and a finish | 3 | 38,849 |
| d8b0063f | 1 shard, under `up` | 250 ms | Repairs, a drain, a move, and a `grow` that is killed | 9 | 24,571 |
| 20210e04 | 1 shard, 2,500 a second | 1 s | The only copy is away, twice; the learner fails at the closing; every node is killed there | 2 | 196,487 |
| 20210e04 | 3 shards, spares | 250 ms | Random ones, three at a time, many longer than 5 s | 3 | 62,569 |
| 20210e04 | 1 shard, 8 joined in 4 sites | 1 s | A site is lost; a switch during a repair; a drain; a finish; random ones | 6 | 130,742 |
| c6888cd9 | 2 shards, 4,000 a second | 1 s | A leader logs forgeries, and dies, or a follower is moved or wiped meanwhile | 2 | 165,757 |
| c6888cd9 | 1 shard of five, 7 joined | 1 s | Repairs with second faults; random ones | 6 | 62,506 |
| c6888cd9 | 1 shard, 3,000 a second | 250 ms | Two lying seats beside wiped ones; three down; every node loses power | | 182,350 |
| c6888cd9 | 2 shards, spares | 250 ms | The only copy is away, twice; the learner, the planning seat or three seats fail at a step; a move | 6 | 90,136 |

In all: 1.58 million acceptances, 1.90 million proofs and 55 promotions. In the runs at 2,500 a second or more, most entries held over 64 spends.

All four times that the only copy was away, the seats added a learner, closed nothing, and `status` said `repair_blocked`. Our first try at this paused the follower, and so tested nothing: its socket had kept the entries.

## A forgery stops a network of one shard

A leader logged a forged spend in a large entry. The seats refused its slices, as they should. But it kept the lead, and rounds stood for 75 s with every node up, until we stopped it. They then resumed at once.

Followers store such an entry [unchecked](../checking-on-doubt.md), and take the lead once a spend has waited seven *certified* rounds. With several shards the others' rounds go on, and the leader was gone within 7 s. With one shard, no round is certified without its slice, so that count never rises. In another try the leader yielded by itself after 8 s, as its work was late. The tests had two shards.

A replica that lies is outside the fault model, and can hold up its shard in other ways. But one flipped bit in an honest leader's memory would do this too, and followers used to refuse such an entry at once. `status` names a replica whose slices were refused, as `replica_false`.

`TestOpenTheOnlyShardIsRidOfALeaderThatLogsAForgery` shows it, and passes with two shards. Followers could check the entries that hold up a round once attempts have failed for lack of slices. [Another fix](../bugs/forgery-stops-the-only-shard.md) was built.

## What else was seen

- **A shard that had lost two of three waited 15 s between the closing and the first promotion.** That is the silence which lets a cut-off leader stop. The second repair took 3 s in all.
- **Fourteen spends had their proofs later than the checker allows,** by up to 9 s, in two runs at 250 ms. Each was sent just as its shard died. At the deadline the SDK said *unknown*, marked unproven, as another of its tries was still unanswered, though every gateway was up. That looks like the known issue `repeat-unproven`, but we did not trace the other try.
- **105 SDK requests took up to 16.4 s, against a timeout of 15,** on starved cores, as in the last review.
- **A machine that was restored from before an upgrade was staged stayed out** until that was staged again, as documented. So one run missed its limit for ending.
- **Followers logged "the leader leaves spends of the log out of a round" of an honest leader,** when their own check had only been overtaken by a later round.
- **Rounds stood for 3.5 and 4.6 s with every quorum up,** in one run on crowded cores. That is not traced.

## Changes to the checker

One rule is looser. An accepted spend's proof is due three rounds and 2 s after its deadline. That is now only a note if the recorder's raw client was then waiting for a paused or cut gateway, as it asks no other meanwhile. Sixteen spends broke the rule so. A closed place counts as a replica that is down, a promoted learner as one that has restarted, and a switch of programs as a pause of the rounds. Every other change adds a rule.

## Not reached

- The peak, large trees, memory caps, and a learner whose copy takes over a few seconds.
- A leader that rewrites its own term, a lying learner or a stolen spare's key. Only the simulation plays those.
- A link that is full, the TypeScript SDK, S3, a hardware module, and splits or `recover` beside a learner.
- Kernels for other processors than this one.
- A short outage before its deadline turns an accepted spend's expiry into a note. Those notes were read: all were at 250 ms, in outages of 6 s or more.

## On the last servers but one change

Eleven more runs on c90f088d had 1.17M acceptances and 38 promotions, with no loss, fork or wrong answer. Only the undoing of 59406026 came later. Four runs broke a rule about time or refusals. In one, at rounds of 250 ms, 21 spends that were sent as their shard died ended *unknown*, and their proofs came up to 15 s late; that is not traced. The others came from starved cores, a stream that the test had cut, and a rule that is too strict.
