# Simulating the whole network

## The problem

Each package had its own fault tests, with stand-ins for its neighbours, and all passed. The promises are about the whole, and runs on real processes take seconds for one fault and do not replay. So `test/sim` runs the real certifier, sequencer, log, tree, leaf store and replica together on a simulated clock, network and disk. Only the gateway is a model. [A second simulation](rules-under-load.md) adds load.

## Decisions

**Check the wire, not the nodes.** Every message is shown to the checks as it leaves a node, even if it is then lost. No check reads a node's memory, so the replica's admission and proof paths were reworked under the simulation without a change to it.

**A round is certified when anyone could certify it.** Waiting for a certificate to appear would miss a fork that a liar keeps in its pocket. We count honest commit votes for each (ballot, header), add the two suspect seats whether or not they lied, and call five a certificate. The five is written out, so that changing the product's constant cannot move it.

**The model is told which spends, never which root.** Slices suggest a round's leaves. A recursive function of twenty lines must then reach each certified subtree root from them, and every proof must give that model's answer. An accepted spend must be bound by exactly the first round whose cut passes its entry.

**Check conduct as well as outcomes.** One certifier that forgets a lock forks nothing, so a skipped sync would need a rare line-up to show. We also fail an honest certifier that goes back on anything it has said, two leaders in a term, and two entries at a position.

**Repair hides bugs.** A replica that corrupts its own tree copies it from a peer and passes every outcome check. So a machine may report damage only if we flipped bits on it. This is what catches an overlay that is known by its round alone.

**Plain twins are tame.** Two real sequencers under one key claim different terms, so they look like an ordinary failover. We kept that, and added two worse kinds: twins whose claims the harness answers, which open the same ballots from one disk and take different spends; and a hand-written sequencer that keeps no rule.

**Half the faults in each run.** A seed draws from a random half of the kinds, so that a few are repeated and combined. Stops come in the middle of a step: before the nth write, or the nth message of a kind.

**Faults have their own random sources.** At first all draws came from one stream. The first fix to the product changed the faults of several failing seeds, which then "passed". Now a seed keeps most of its story, but a regression seed is still weak evidence, so the commoner bugs that we found are also put back as planted bugs, and we checked each late fix on the commit where its seed had failed.

## Cost of a seed

The machine was busy throughout. A seed is about 24 simulated seconds.

| Version | CPU a seed |
|---|---|
| First | 0.64 s (80 seeds, 8 processes) |
| Subtree roots as one byte string; signature checks and root hashes remembered | 0.31 s (800 seeds) |
| A cheaper trace digest | 0.26 s (2,500 seeds) |
| With long storms, large rounds and the damage check | 0.36 s (3,000 seeds) |

We guessed that signatures would be nearly all of it. Checking them was 21% of the first profile, and CBOR 30%: it reflected over each of a block's 8,192 bytes of roots, in the real network too. Remembering is applied by `go build -overlay`, so the public verifier has no hook. A test shows that both builds give the same traces. [Later](quick-tests.md#remembering-signatures), single signatures got a hook in an internal package, so that `go test` gains too.

## Bugs that it found

All were in how packages meet. None forked a round, bound a state twice or gave a bad proof. One broke the meaning of *accepted*:

**A rival was accepted (seeds 3206 and 66394).** A leader found a damaged page, reloaded its tree, and led again in the same term. It rebuilt its pending states from the marked log, which is complete for a new term but left out its own unmarked proposals. It then logged one of their states again, and said *accepted* for a spend that could not win. It now waits for those marks. This showed in 2 of 100,000 seeds, after two such sweeps had missed it, and only once we flipped several bits in one file. It has a test of its own.

The others stalled rounds, stranded a replica or let spends expire.

| First seed | What happened | Fix |
|---|---|---|
| 170 | A certified round met a full disk and was dropped. When that was so on every replica that heard of it, rounds stopped for good | Keep it, and try again |
| 31 | Our fix kept that round, and still dropped the next, which came after a gap | Keep every verified round that is not stored |
| 37 | A replica was copying a round from before a split. Its peers dropped the range, and it asked for ever | Start again from the newest round. Reading that code showed that the half-copied range would then pin the log, so it is dropped |
| 363 | The leader trimmed its log past a follower during each copy, so the follower copied for ever | Keep more while a follower copies |
| 6 | A certifier with a full disk stopped at a change of committee | Wait for room |
| 4693 | A leader had room in its log's preallocated segment and none for rounds. It kept the lead, built nothing, and its spends expired beside two healthy followers | It stands down |
| 1675 | A leader that could reach its followers and the certifiers, but not the sequencer, kept the lead. We suspected it after 4693, and added the fault | Hand over after three missed requests. Counting five certified rounds, our first try, was too late with a full pipeline |
| 4541, 5472 | That handover was tried only every third round, and the same replica could be elected again | Try each round, and keep out of elections for five |
| 3963 | A batch was admitted whole on any credit, so about 2,000 spends under a limit of 40 a second shut the shard for over 30 s | Refuse the rest of the batch |
| 3014 | Two damaged rounds displaced each other as the one to fetch | The lowest goes first |
| 30133 | Our fix for 37 made all three heirs give up a copy for a round that none had reached | Give up only once a peer is past the split |
| 73384 | After reloading its tree, a replica was ready two rounds behind where it had started | It catches up again |
| 97222 | A leader eight rounds behind offered no slice, so it counted no miss. It admitted spends with most of their deadline gone | A lagging leader refuses, and counts misses |
| 5186 | Our rewrite for that ignored a follower's word whenever the leader's own request came first | Off by one |
| 161285 | A shard refused its heir the leaves of rounds before its own birth | It serves all that it holds |
| 60527 | Two replicas waited to copy until they had rounds that only a new leader could announce, and it needed one of them | Copy the newest stored round |
| 43895, 138371 | A replica waited for ever for a round that no peer could reach without it | After 8 s, try its own disk, then the peers' round |
| 157923 | A read of pages lost by a failed sync passed for damage, which drops a durable subtree | The store reports the failed sync |
| 2132 | Our fix for that panicked on a read that had succeeded | Only damage is reported so |
| 142685 | A follower with a damaged entry that its peers had trimmed asked for a tree past the start of their logs, which moved on during each copy | It asks for a tree past that entry |

One more came from a unit test that these fixes disturbed: a follower invited during an outage of the committee took over the moment that the certifiers came back. It now gives the leader time to hear from them.

## The sweeps

| Commit | Seeds | Failed |
|---|---|---|
| 27b479c | 1 to 100,008 | 16 |
| 27b479c | 100,009 to 200,008 | 18 |
| 96b8dc7 | about 100,000 | 15 |
| 39e3271 | about 100,000 | 9 |
| 6afc6de | 1 to 100,920 | 0 |
| 6afc6de | 100,001 to 145,000 | 1 |
| 8745c92 | 1 to 100,000, and 142685 | 0 |

The last sweep injected 2,078,662 faults of 41 kinds, the rarest 2,414 times. It checked 2.3 million rounds, 12.4 million accepted spends and 37 million proofs, at 0.40 s of CPU a seed on twenty 8-core virtual machines. Rounds resumed at most 8 s after healing.

The first 100,000 seeds are the ones that we fixed most bugs against, so the row from 100,001 to 145,000 is the fairer estimate of what is left. Its one failure, 142685, was fixed by a line in `internal/consensus/shardlog/repair.go`.

Those sweeps had five weakened checks. These have the strict ones, and seeds that nothing had been tuned to. The product changed between rows.

| Commit | Seeds | Failed |
|---|---|---|
| 697da9e, with no check excused | 2,000,000 to 2,004,999 | 2 |
| a541b9f | from 2,005,000, stopped early for a newer commit | 1 |
| 4f6cfbe | 2,020,000 to 2,029,999 | 1 |
| 74f77ad | 2,030,000 to 2,041,999 | 1 |
| 74f77ad | 600 from 3,000,000 with a long storm and a low rate | 0 |
| 74f77ad | 1,500 of each of the five themes | 2 |
| b5856ca | 4,000 of splits, and 1,500 of thin quorums | 0 |
| 88c675f | 2,050,000 to 2,064,999 | 0 |
| e018ed9 | 2,065,000 to 2,076,999, and 1,000 of each theme | 0 |

One of the first two was a backlog that its rate could not drain in 30 s. The other failures are [below](#undoing-five-weakened-checks), except 1000010513, which was a fault in the new check of holders. No ordinary seed has failed in the 27,000 since the last fix. That is too few to rule out bugs as rare as the five, which each showed about once in 100,000.

## Checks that were wrong

| Seed | Fault in the check | Now |
|---|---|---|
| 8 | It did not recognise an injected sync failure, which the log hides from `errors.Is` | It matches the text |
| 742 | It kept one log for each twin, though twins swap disks | One for each fork of the log |
| 1907 | It blamed an expiry on rounds that had closed before the spend was accepted | It counts rounds that closed afterwards, and no longer adds the certification delay to a shard's grace |

## Undoing five weakened checks

Five more checks had been loosened when their seeds failed. We put all five back first. Seeds 9856, 31001 and 15314 failed again at once, the other two had drifted, and seeds 1 to 6,000 all passed: an ordinary storm is too thin to test such fixes. So there are now storms with a theme, in which the three old bugs, planted, fall at seeds 35, 14 and 1 of their ranges.

**9856: a split's range on one disk.** A replica that is rebuilt now copies each range that its shard gave away, until most heirs have it.

- Copying it in the background would have been simpler, and is not enough. A follower that is merely behind also copies a tree and restarts its log, and so would forget the split's entries with no disk lost at all. The copy therefore includes the range. Only a replica whose own tree is whole fetches it while it works.
- Waiting for the heirs' word at every start would tie the old shard to the new one for ever. The word is stored, and passed between peers.
- The ranges come from the certified cuts, not the roster, which an old disk has an old copy of.
- Writing the tests showed two more holes. An heir was ready with inherited rounds only in memory, and heirs that had all lost their leaves could not copy from the old shard once later rounds were certified.

**140920: flipped bits.** We guessed that both copies of the ballot record had been hit. It was the `handovers` file, which had one copy: losing it lost the epoch, and the lock with it. A second copy would have passed the seed, but the cells had two, and a bit in each brought back the value before. Repair from the checksum alone was rejected on paper, as it spends the checksum's strength on guessing. Both kinds of file now carry Reed-Solomon parity, for 14% more bytes. On 27b479c the seed fails, and with only that change it passes with the same flips. A network written by fc66d87, with a split, starts on the new code and passes `check`.

**31001: a leader cut off from the sequencer.** The old verdict was that no leader can know sooner. That is true, and it need not know: requests, certificates and answers now always go through the followers as well. Fresh seed 2001275 had failed the same way.

**92932: liars in the quorum.** The run has two liars and two honest certifiers cut off. To the sequencer, liars that ignore one shard look like a shard that cannot reach them, for which rounds must go on. So no sequencer meets the first check there. With the replacement, the seed's own commit has three rounds excused, each vouched for by four seats. Our first two versions were wrong in the strict direction: they counted a liar that gave another count of leaves, and then one that had told an earlier sequencer.

**15314: time to drain.** At a weight of 40 a second, with most spends weighing nine, the shard admitted about 7 a second, and its backlog needed 60 s. The replacement allows only for weight that was in fact accepted.

The strict checks then found more, each with a direct test:

| Seed | What happened | Fix |
|---|---|---|
| 2011403 | A shard drained at three quarters of its rate. Refused clients come back in a second, and its allowance held half of one | It holds two |
| 4000000283 | A leader whose slices reached nobody missed three rounds, and its successor then sat out a booking | It hands over within the round, once three certifiers have asked twice |
| 2024747 | After a leader had lied, each bad entry that it left at the certifiers cost an honest one a refusal | One refusal clears them all |
| 2030299 | A slow read that began before a split found its range dropped, and stopped the node | The drop waits for such jobs |
| 1000011239 | A shard was booked three rounds ahead because too few certifiers were up to hold its slice | Not if three hold it |

The overload test of the aggregator also failed, as an overloaded leader handed over for missing rounds, and so did each successor. It now keeps the lead while its steps get through.

## Planted bugs

All 37 are caught, the slowest at seed 597. `go run ./test/planted` applies each through `go build -overlay`, and runs seeds until one fails that passes without it. Two were missed at first, in 600 seeds.

- *The sequencer forgets its log.* That defence matters only when no certifier in reach holds the lock. We added a fault that arranges it: two liars and three honest certifiers commit unseen, one of the three is restored, and the other two are cut off. Seed 87 then forked. Without the bug, that fault is our evidence that two liars and a restored certifier cannot fork an honest sequencer.
- *An overlay is known by its round alone.* We had planted it where the next commit undoes it. Planted in the commit itself, it is repaired from a peer, and the damage check catches it.

We also put back the leader that keeps the lead on a full disk, and 1,200 seeds missed it. It is not in the list. Its regression seed is all that guards it.

## What it does not cover

- Damage to a certifier beyond 16 bytes in 255 of both copies. It would then start from the value before, or from nothing, and counts as one of the two faults.
- The real gateway, client and transport. `test/faults` runs those.
- Memory limits and peak load. The largest round has about 6,000 spends.
- Most damage is found by chance, as nothing scrubs. A replica with flipped bits therefore counts as lost for the rest of its run.
- An expiry is excused while messages are being lost, delayed or partitioned across the network, and for 3 s afterwards.
- With a two-faced sequencer only safety is checked.

## Checks that attestations made wrong

The first sweep of 50,000 seeds on attestations failed twelve times. Each was read message by message. Three were the system's fault:

| Seeds | What happened | Fix |
|---|---|---|
| 20025285, 20030090 | Since old rounds lost their roots, an answer without roots was ignored. A certifier that has heard of no round gives just that, so a poll never ended, and the shard stood still | Round 0 counts |
| 20031353 | A shard was split twice at once. The second's replicas waited for leaves of the range that the first had taken and the parent had dropped | The parent tells an unborn shard that the range is gone, as it tells its peers |

The other nine were the checks':

| Seeds | What happened | The check now |
|---|---|---|
| 5020000126, 20003111, 20003835 | Two liars voted for headers but attested nothing, and a third certifier was away, so no step could get five attestations. The round of such a step was excused, but not those that the leader had skipped to give it time | Excuses those too, at most three |
| 8020000164 | The same, after a split that took 3 s to certify had used three of the spend's rounds | Discounts a split's rounds only for a spend that also met three faulty certifiers |
| 20000712 | A step of over 30 parts, with jobs of up to 10 ms and one worker, was not attested within 250 ms | On a slow plan, allows for each further part's job |
| 20039548, 20039934, 20044678 | The same, but the rounds were sealed before any leader asked, or a certifier that was still catching up counted as sound | Excuses a round that closes while there are liars and under five sound certifiers |
| 20020515 | An honest certifier attested an "unsigned" spend. Another fault, which flips one bit of an entry on its way, had flipped the forger's very bit back: byte 292, for that certifier alone | The forger spoils a different bit |

A second sweep, on other seeds, failed once, at 30039652. A leader that was catching up answered a waiting spend from a thin round, with a proof that reached no root. A comment said that such a ledger never proves, and nothing enforced it. Now the one function that makes proofs does.

They show two real costs, which stand. Rounds go on when liars vote and do not attest, so with three faulty certifiers spends expire where a full stop would have kept them. And nothing is built on a split until it is certified.

## A sweep with checkers and restarts

At 022a723, 100,032 new seeds ran, 36,864 of them in the sixteen themes. None showed a fork, a wrong answer, a lost spend or a lasting stall. **Three failed.** No check was changed for them. The table has what we thought then, and [skipped-rounds.md](skipped-rounds.md) what they were.

| Seed | Failure | What is known |
|---|---|---|
| 15070000020 | 2 of 64 spends refused beside a healthy quorum | Two seats were down, rounds were 0.5 s, and a needed seat had a checker 154 ms away. That is too near for its shard to be moved, and a shard fell seven rounds behind. Probably the system's fault |
| 70000006 | A spend expired though its shard worked for three of its rounds | Its last round was sealed during a partition, and certified after it. The check may count that round wrongly |
| 9070300062 | The same | Two liars, and a third certifier cut off or killed for most of the time. Not traced |

An earlier sweep, stopped at about 43,000, failed at 15060200114. There the theme removed a seat's only running checker while two seats were down. It now counts no checker that has yet to start.
A second reader confirmed the cause, and found that the first mend spared too many seats.
