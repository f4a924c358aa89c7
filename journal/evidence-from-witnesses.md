# A dead shard's proofs come from its witnesses

This replaces [evidence on disk before *accepted*](evidence-on-disk.md). The last commit with that design is the parent of 86472316.

**Problem.** For each spend, a leader made an absence proof and sent it to three seats and a gateway, and a receipt to all seven. Every seat also wrote every witness. That was a quarter of the bytes between nodes, about a tenth of the time, and 5.8 KB of the seats' disks. It was still not whole. An accepted spend could end *unknown* if:

- seats shared a machine past 30,000 spends a second, where they kept evidence only in memory, and then restarted;
- its gateway restarted, and every honest seat had missed a round;
- its leader was five rounds behind, so that its expiry came too soon for a client to take.

The stash also had no bound but the disk.

## What a seat must hold

A state's proof is the hashes beside its path. They are random, and only the shard has them, so someone else must write them: about 0.4 KB a spend at 200M leaves, with shared ones once. A step's witness is exactly that, and five seats get it anyway.

The earlier journal entry put this design aside because a step may stand on uncertified rounds, so that a proof must be carried *backwards*. That difficulty came from thinking of a proof as moving from round to round. Think of a witness instead as a set of facts, "this hash is made from these two", about the tree before its step and the tree after. A proof is then a walk down from the certified root, and needs no order of rounds:

| The hash on the path was | Its preimage is in |
|---|---|
| Made by a certified step since the spend's own was built | That step's tree after |
| Replaced by an uncertified step below the spend's own | That step's tree before |
| Touched by neither | The spend's own step |

Buckets and their chains go the same way. A part of the walk can be checked against the root, so seats that each have some of the steps take turns, and the gateway needs no root but the newest. That closed the second hole, and deleted the asking round by round.

## The design

| Stage | What is synced | Who hears |
|---|---|---|
| Marked | The log | The gateway, which never sends the spend again |
| Its step, and every step below, is attested | The witness and leaves, at three seats or more. Two more are writing them | Nobody |
| Receipts | 16 B a spend, at five seats | The client: *accepted* |

- **An attestation means that the witness is synced,** unless the leader has excused that seat. It excuses at most two, so any five attestations include three writers, and no message says "saved". An excused seat at first stored nothing, and [now writes it all the same](reviews/steps-and-reserves.md). A busy shard always excuses two. A light one excuses only slow disks, as more copies cost it nothing. The receipts' round trips show which are slow.
- **Receipts come last.** A gateway takes three seats' word of one for an acceptance, so one honest receipt must imply that the witnesses are safe. The old order did not ensure that.
- **Receipts are sent, and not derived.** Three honest seats must have each. Derived ones exist only at the five that checked the step, so two liars who attest and then go silent would need the reserves called. Five seats would also hash each spend, where the leader now does it once. Sending costs 112 B a spend, by calculation 3% of the bytes.
- **Witnesses are not kept in memory.** A seat keeps 8 bytes of each state's ID, and reads parts back when asked. The old 512 MiB of memory silently dropped its oldest, which was one more fallback.
- **The bound is back pressure.** A shard may take 8 GiB of a seat's disk, or half of what is free. Near that its leader refuses spends, and at it the seat attests nothing for that shard.
- **A leader that is four rounds behind only marks a spend.** It cannot promise a deadline that a client would believe.

**Who needs *accepted* early?** Only a client that waits for it. A stream's notice is a courtesy, and a single call never sees one. So a leader takes an extra step, at most every 80 ms, for such a client and in a shard under 500 spends a second. A busy shard keeps its schedule.

## Old against new

Simulated load: two shards with an archive, 100,000 spends a second, three seeds. Times are in ms, and cells are old / new.

| | *Accepted*, p50 | Its p99 | Proofs' p99 | Lost |
|---|---|---|---|---|
| Calm | 43 / 205 | 79 / 585 | 1,015 / 1,017 | None |
| Certification takes 1.5 s | 43 / 235 | 82 / 607 | 2,509 / 2,512 | None |
| It takes 3 s | 42 / 212 | 78 / 603 | 4,020 / 4,019 | None |
| It fails for 2 s | 41 / 180 | 77 / 463 | 2,235 / 2,234 | None |
| It fails for 10 s | 1,747 / 2,022 | 6,563 / 6,999 | 10,720 / 10,710 | None |

When one shard dies, the spends that were not certified ended so:

| Seed | Old: expired + unknown | New | New, with 3 s to certify |
|---|---|---|---|
| 1 | 2,048 + 1,024 | 0 + 3,072 | 0 + 3,072 |
| 2 | 17,792 + 2,688 | 0 + 20,480 | 0 + 20,480 |
| 3 | 12,544 + 2,432 | 12,544 + 2,432 | 0 + 12,928 |

**That is the price:** up to half a round of a dying shard's spends end *unknown*, where they were proved expired. None of them was called accepted. No fewer are certified. An accepted spend's step has been offered, so it is now nearly always certified though its shard dies. With 3 s to certify, the seats' proofs had a p99 of 6.3, 6.0 and 6.5 s before, and 6.3, 6.0 and 5.6 s now.

Real processes: two shards and 1M leaves, both programs at once on four crowded cores, one run each. So only the counts mean much.

| | Old | New |
|---|---|---|
| Bytes between nodes for a spend, at 6,000 a second | 6,010 | 4,310 |
| Servers' µs a spend (replicas, seats, gateway) | 197 (86, 88, 22) | 180 (81, 77, 23) |
| A seat's memory, MiB | 238 | 134 |
| All that the seats write for a spend, in whole pages, KB | 11.8 | 9.7 |
| Certification takes 3 s: *accepted* p50; proofs' p99, ms | 199; 4,137 | 376; 4,116 |
| It fails for 10 s: refused, unknown, of 54,566 | 996, 2 | 382, 0 |
| A shard dies as every seat restarts: expired, unknown, of 24,251 | 425, 270 | 0, 469 |

In that last case, two of four runs had one and two spends that were accepted and ended *unknown*. The old program had six, marked unproven. The restart pauses rounds, so some spends of the live shard were accepted only 13 to 14 s into their 15 s. That is the likely cause, but those records were not kept.

Only three seats stored a witness in those runs. At that rate small syncs fill most of those pages. At 200M leaves the evidence is about 2.4 KB a spend over all seats, against 5.8, by calculation. It was not measured at the peak.

## What failed

| Tried | What happened |
|---|---|
| A marked spend waits 10 s, like any unaccepted one | In a pause it gets no step. It ended *unknown*, and a busy gateway refused its retry: 0.3% of `gateway-surge-with-faults`. It now waits 30 s |
| An extra step for the next round, as soon as a slice is finished | A new sequencer can reopen a slice only if nothing stands on it, so a proof came a round late. Such a step now waits a round |
| Ask the seats once a second | With a slow committee, a dead shard's last rounds are certified after the first question. Proofs came 0.3 s later than before. I first blamed the wait to learn which seats have witnesses, wrongly. A spend is now asked for again when its round comes |
| Count deadlines from the newest verified round | A leader that knows it is over two rounds behind already refuses. The harm comes only from one that has verified nothing |
| Catch an acceptance with no step in the simulation | Its trees are so small that neighbours' witnesses prove every state. A named test catches it |

## On paper only

| Design | Why not |
|---|---|
| Leave out the siblings that a seat wrote in earlier rounds | Each would need a lookup, and files could no longer be deleted by age |
| Keep absence proofs for clients that wait | Two mechanisms, where an extra step serves |
| Never tell a stream *accepted* | It empties the promise, and saves only receipts |

## What remains

- A slice that is built again is stored again. If certification fails for long enough while seats still attest, that can reach the bound, and the backlog then expires. It proved worse than that, and [is fixed](bugs/long-failure-fills-the-seats.md).
- A repeat that begins under six rounds before its deadline still cannot take the expiry. That is the clients' rule.
