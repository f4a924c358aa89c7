# Generations, as built

[The design](certified-rosters.md#generations) has the rules G1 to G6 and their proof. This entry has what building them changed, what went, and what it costs. It replaces [crash vectors](forgotten-answers.md), [unsure seats and sure holders](the-records-quorums.md#whose-word-counts), and [the waits of 16 and 20 s](bugs/given-up-replicas-certify-a-rival.md).

## Every quorum

| Quorum | Now |
|---|---|
| Statuses, prepare votes, lock votes | The generation ends the signed statement. Generation 0 adds no byte, so stored locks verify |
| Grants | It is signed, and once in the mandate, so followers check it too. Crash vectors rested on the candidate alone |
| Notes, suspensions | It is in the answer. The asker keeps each seat's newest, and needs no entry: at most one generation can have five |
| Commit votes, attestations | Facts |
| Confirmations | At first facts, from a member, which [was wrong](bugs/second-copy-of-a-certifier-confirms-a-stale-unspent.md). A newcomer has every lock that a quorum counted its former self for, so it confirms at once |
| Tenure | Only a member grants. Its entry is later than any that its former self installed, so it has every move. The five rules about candidates' rosters went |
| *Heard*, honouring a restart | Each joining begins the silence afresh |
| The record | A plain write to a quorum, against a third fault that nothing shows |
| Five seats that have a roster | The chain. That closes the two that [were open](forgotten-answers.md#every-quorum) |

## Where it differs from the design

**A newcomer may sign before its stamp (G6).** A mark that only one peer shows must bind the newcomer, and [must not be stored](reviews/forgotten-keys-and-revocations.md): a liar with a key that is just being retired could plant one that no log holds, and that seat's grants would be useless for good. So "take all, sync it, then sign" has no way through.

| Option | Verdict |
|---|---|
| Store such a mark | One former key and two silent liars could stop a shard's elections |
| Count no peer until three show its mark | A dead shard's last mark, on two seats, would keep the newcomer out for as long as that shard is down |
| **Sign with it in memory, and stamp once it is stored** | Chosen. A crash before the stamp is one more wipe, which the proof covers. Only a stamped seat briefs |

**A tie between two promises keeps the earlier generation (G5).** The design closes the number. The former self signed only in generations before the newcomer's, so holding the earliest shuts it out of the same ballots, and needs no new state. It makes promises a total order (`ballot.Promise`). The model of rounds now has this rule in place of the design's.

**A lock is taken on one peer's word, whoever endorsed it,** if its votes verify and it stands on a certified round. An endorsement that no present key signed is dropped. Waiting for three peers would have left out a lock that one honest peer has. A promise is taken on one peer's word if a present key opened it in a plausible term, and otherwise on three.

**Each request has its own number.** The design asks again with the same one. A process could then be admitted, displaced and admitted again, and count a briefing from the first time.

**The ballot file keeps the generation.** The entry lies beside the data folder, and could go back without it. The seat would then sign in a generation that it had left when it briefed.

**Intact seats still merge four peers at each start.** The proof does not need that. It is the guard against a snapshot.

## A rejoin costs clients nothing

The load simulation, at 150,000 a second in four sites 30 ms apart, with each of the seven seats going in turn, on three seeds. A calm network has a p99 of 1.25 to 1.26 s.

| | p99 | Longest wait |
|---|---|---|
| The seats only restart | 1.25 to 1.26 s | 1.30 to 1.31 s |
| They are wiped. The sequencer opens a new ballot, keeps its offers and sealed headers, and does not tell the shards | 1.41 to 1.48 s | 1.54 to 1.76 s |
| The newcomer also asks only when a round has just been announced | 1.25 to 1.26 s | 1.30 to 1.32 s |

The last costs the newcomer up to a round: the slowest rejoin took 1.26 s, against 0.39 s. The design suggested that seats put off installing. That would also cover liars and the operator's changes, but puts a timer into every seat's safety path, to save one round 0.4 s once a minute. It was not built.

Those runs had all seven seats check each slice. Once busy shards used five, the same scenario gave 1.47 and 1.73 s: leaders chose the newcomer, which attested nothing. It now answers no `Echo`, and that gave 1.26 to 1.32 s, with a longest wait of 1.55 s. The rest comes with the seat's death, when its shards call a reserve. So the scenario now times the return apart from the death: 1.24 to 1.26 s, and at most 1.34 s, wiped or not.

With `--certify-delay`, the newest round that is taken up again holds those under it until its own delay is over.

## What went

`fence/forgotten.go`, `sequencer/quorums.go`, `replaced.go` and `cancelled.go`, `certifier/replaced.go` and `moved.go`, `tenure/forgotten.go`, `rollback/rest.go` and `reread.go`, two messages, the nonces in votes, and each follower's ping of all seats every 2 s. A `Noted` is about 60 bytes shorter. Two known issues went with them: the 20 s after a `grow`, and the moved certifier that waited for a dead shard.

One guard went too. A resumed seat used to grant tenure only once five peers or a quorum of candidates had shown that its roster lacked no move. Now any node in its reach gives it the newest entry. If none has that, it can keep a moved seat's old instance alive, beside two liars and a seat that missed the move. That takes an untrue `resume`, and the resumed seat still confirms nothing until it has voted for a round.

**[The two stalls](reviews/vouched-entries.md#two-stalls-that-remain) stay.** Both need a mark that was never accepted to spread from one or two seats to three. A newcomer must take such a mark, as it cannot tell it from one that its former self completed. Only intact seats could stop taking them, and that would give up the guard against a snapshot.

## What failed

- **Resumed seats stopped the chain.** Seven copied seats each asked for admission, and were then resumed. Their requests lived on in their peers' pools, a leader put them into one entry, and each seat refused it for replacing itself. `TestSeatsThatAreWipedInTurnTakeOnTheirPeersDoubtOfADeadShard` found it. A seat now backs an admission only while its sender asks for it, and a resumed seat keeps its place if its own is chosen after all.
- **The simulation's checks were too kind.** They left a restored seat's lock votes out of the count, and counted notes whatever came between. They now hold a wiped seat to its old votes. Theme 122 wipes honest seats beside two liars and a lying sequencer, and theme 123 plays the forgotten lock.
- **Two liars can now keep a wiped seat from voting at all,** by briefing nobody, while the rounds go on with their votes. It used to count as ready. The simulation gives it `resume` then too, and waits out the minute before a seat's fourth admission.
- **Wrong guess:** that theme 85 had found a loss. Its restores came before the growth counted, so they took the only copies of an entry.
