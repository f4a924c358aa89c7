# No quorum counts a forgotten answer

**Its two rules are gone.** [Generations](generations.md) replace them.

**The problem.** A review of the design (by a model) showed an accepted spend being lost within the fault model. A seat D and two liars note a mark. D is wiped, and catches up from peers that lack the mark. Two more seats then note it, and the leader still counts D, so the spend is accepted. Only two honest seats know of it. With those and the leader cut off, and the follower restored, a replica without the entry is elected.

Catching up gives a seat only what its peers hold *now*. It says nothing about a quorum that is still being gathered. Michael, Ports, Sharma and Szekeres describe this in *Recovering Shared Objects Without Stable Storage*, and answer it with crash vectors.

## The rules

They are in `fence/forgotten.go`.

1. A seat that may have lost data answers no replica until **five intact peers** have told it what they hold.
2. Each seat has a **crash vector**, with an entry for each peer. All entries are drawn anew at each start, and one changes when that peer begins to catch up from the seat. The vector goes with each answer. The asker notes when it first saw each entry. **Two seats' answers count together only if each was asked for after the asker had seen the other's entry for that seat.** A quorum is any five that count together in pairs.

Nothing is stored or signed, and only the order of the asker's own events matters.

### Proof

The claim: if a quorum Q counts an answer of an honest seat D, then every later process of D that answers a replica holds what that answer promised. The usual argument from two quorums then stands. It goes by induction on the time at which such a process finished catching up.

A restart on the same disk keeps the answer, as it was synced. So let D lose its disk after answering, and catch up from five intact peers.

1. Q has four seats beside D, and D has six peers. So three of those four answered D, and one of them, H, is honest.
2. H's answer in Q carried an entry for D that the asker had seen before it asked D, and so before D lost its disk.
3. Every answer that H gives after briefing the new D has a later entry: the briefing changes it, and so does any restart. So H gave its answer in Q before the briefing.
4. H still held it at the briefing. Either H kept its disk, or it was called intact again, and so had caught up before D did. Then the claim holds of H.
5. D counts H only if it takes all that H shows, and counts anew if a roster makes it drop any of that. It grants no term for which its peers show rival claims. It is not called intact until all is on its disk. This step first read "D takes a claim or a mark on one peer's word, since replicas sign them", which is [false once the replica has moved](reviews/forgotten-keys-and-revocations.md).

**Liars.** One can change its own vector, and can make every honest seat change the entry for the liar. Each touches only pairs that include the liar. The five honest seats still count together, so a liar voids no honest answer.

**Cost.** After a seat restarts or catches up, a quorum that needs it takes one more round trip, once. A quorum of the other six takes none. A follower pings the seats every 2 s, so that it has their vectors before it claims. Each `Noted` grows by 64 bytes.

## Why four peers cannot do

A seat used to go on with four intact peers, if a round had been certified in the last 16 s and every replica had said where its log ends. Four peers may be the two liars and the two seats outside Q. The replicas' answers do not make up for that:

- A replica could be restored after it had answered, and be granted a term on the log that it no longer had.
- An entry could pass from one replica to another between their answers, so that no answer showed it.
- A replica wins a term with D's grant, and writes its first entry. It and its voter go back to older disks, so no answer shows that term. D notes the old leader's marks. The first replica then returns on its *newest* disk, outranks the accepted entries, and replaces them.

The first two can be mended. The third cannot, as no node in D's reach has any trace of the term. So that path is deleted, with its two messages. **Two dead seats and a wiped one now always pause the rounds, and so do three seats that are wiped together,** until a fifth intact peer answers or one of them gets `resume --last-state`. Before, that was so only if they came back over about 13 s after the last round.

That overrules the script of one earlier bug, `wiped-seat-and-one-dead-replica-stop-every-shard`, which wants rounds beside two dead seats and a wiped one.

The replicas are still asked after `resume`, as nothing else is left. Their answers now count only if all were asked for while the same processes ran, and a claim only if it comes from the process that answered.

## Every quorum

A quorum is at risk if its answers are *promises*, which the seat must remember. One whose answers only report a fact is as true after a wipe as before.

| Quorum | Verdict |
|---|---|
| Notes of a mark | **Was unsafe.** Closed by the two rules |
| Grants of a claim | **Was unsafe** in the same way: D forgets its grant, and notes the old leader's mark. Closed by the two rules. Voters see only the signatures, so this rests on the candidate, which may only crash |
| Suspensions, for `recover` | **Was unsafe twice.** A wiped seat never got its suspension back, and the command counted answers for 3 s. The command now counts by the second rule. A suspension is unsigned, so one peer's word cannot be taken. A seat takes up what three peers show, and does not count a peer whose suspension it lacks. So H's answer either suspends D, or is not one of its five |
| Lock votes | The sequencer records a round before it asks for locks, and a wiped seat is unsure until it has locked a round whose record followed its start. That round descends from any that it locked before, **unless liars held back the parent's prepare votes until after the child's.** The seat could then be sure on the parent, and confirm a stale *unspent*. Closed: such a parent repeats no seat's nonce |
| Statuses, which promise a ballot | A forgotten promise matters only once its seat is sure again, through a round of a lower ballot. If the holders are read after that round, they show a record that is news, and the ballot starts again (`readIsStale`). If before, they refuse it, and a step with an unsure seat needs sure holders. [That argument](the-records-quorums.md#why-it-is-safe) is informal, and no search covers it |
| Prepare votes | They keep one ballot to one chain, which an honest sequencer does by itself. Beside a lying one a wiped seat counts as a liar, as the assumptions say |
| Commit votes | A fact: five have locked |
| Attestations | A fact: the step is valid. That five seats keep the slice, or the last certificate, is a number of copies. A wipe loses one, and the model asks that one survives |
| Confirmations of a lookup, and the marks in them | A fact about a time after the nonce was drawn. A wiped seat gives none until it is sure, and out of doubt |
| *Heard*, and honouring a restart | The promise is to wait out a silence. Every start begins that wait afresh |
| Tenure's grants and admissions | They lapse, and every start waits out those that it may have given. A seat that may have forgotten a move grants nothing. This rests on the clocks' rates, as before |
| Five seats' word that the operator's key stands, or that they have a split | A fact about their rosters. A seat that is restored from before a rotation says that the old key stands, like one that missed it, so beside two liars and two such seats a thief's roster is taken. **Not closed,** and only a thief of that key gains |
| Five seats that have the roster which calls a change off | For a split, they count only once the record names that roster. For a replacement they count at once. One that is then restored could still vote for the handover, beside two liars, two seats and a sequencer that all missed the roster. The handover then stands after the command has said that it is called off. **Not closed.** It forks nothing |
| Dues, leases, pongs, receipts | Safety does not rest on them |

The last two that are open have one cause: nothing certifies a roster, so a seat cannot catch up on it as it does on a mark.

## Options

| Option | Why not |
|---|---|
| Numbered incarnations, as in the paper | A wiped seat must learn its last number from peers that may lie, and must sign the next so that no liar can invent one. Peers must store and merge them |
| Ask each seat twice, always | Safe, and the simplest. It adds a round trip to every mark |
| An answer counts for 1.5 s, and a wiped seat waits longer | Durability would rest on clocks |
| One number for each seat, in place of a vector | A liar that keeps catching up changes every honest seat's number, and stops all marks on a slow link |
| A new term in each shard after every wipe | Clients pay for an election, as often as a liar likes |
| Keep four peers, if most replicas have run since a mark | By reasoning it is safe. It is one more kind of sureness, for a disk that is replaced within 13 s |

## Evidence

| Check | Without the second rule | With it |
|---|---|---|
| `TestAnAcceptedEntryOutlastsAWipedSeatAndARestoredFollower` | The entry is overwritten | Passes |
| The simulation's theme 90, 30 seeds | 24 fail: 12 with an accepted spend lost, and the rest with a marked entry or its tree changed | None fails |
| The same story on real processes, three runs, with two certifiers patched to note without storing | The mark rose on the forgotten note, and a follower without the entry was elected. The old leader was still not ready a minute after the faults ended, in all three | The mark did not rise. The promise checker passed all three, with 13,203 spends |

`test/planted/forgotten.go` takes each rule away in turn. The holes in suspensions and in lock votes were found by reading, and are shown by unit tests only.

**What failed.** At first a candidate pinged only with its pre-vote. With its peers near and the seats 150 ms away, its claim then took two round trips, and rivals had time to spoil it: 11 of 400 elections took over 7.5 s, against none before.

**Wrong guess.** That the simulation needed no change but a story. Its checks count five notes by themselves, so they called the entry marked where the leader rightly did not. The story takes the forgotten note out of that count, unless the leader's own mark rests on it.
