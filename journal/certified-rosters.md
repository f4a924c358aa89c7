# A chain of rosters, and generations

This is the design, as it was searched in `test/model`. What is marked [R] is not in the model. [What building it taught](#what-building-it-taught) has where the chain differs, and [generations.md](generations.md) does the same for G1 to G6.

**The problem.** Nothing agreed on the roster: each node held the last signed copy that it had heard, and a restored one held an old copy. And a wiped seat's old votes could still complete a quorum, so unsure seats, sure holders, crash vectors and timed waits had to cover for it. Nearly all the forks in this journal came from those two, and [two holes](forgotten-answers.md#every-quorum) were still open.

**The design.** The seats choose a chain of *entries*. Each names the roster, the operator's key, and which *incarnation* holds each seat. A wiped seat is a new incarnation. Admitting it begins a *generation*, and five answers count only within one. Safety needs no clock.

A review (by a model) proposed this. [Eleven things](#drafts-that-failed) in its draft or in ours had to change.

## The rules

"Sync" means on disk before the signature or answer leaves. Each signed statement starts with its own domain and the network's ID.

### The chain

**C1. An entry is a whole state,** of about 500 bytes:

| Field | |
|---|---|
| Height, and the hash of the entry before | |
| The roster's version, and the hash of its signed form | The roster travels beside it. The version rises only when the operator's roster changes |
| The operator's key | |
| For each seat: its key, `since` and `number` | `since` is the height that admitted the incarnation. `number` is its 16 random bytes. A seat with `since` above zero and no number is *vacant* |

The entry's **generation** is the highest `since`. An entry **lists** a process if it has that process's key, `since` and number.

**C2. What may follow an entry.** A pure function takes the entry and some requests, and gives the next. It takes any admissions, and at most one of the other two.

| Request | Signed by | Names | Effect |
|---|---|---|---|
| Admission | The seat's key | The seat, its `Instance`, **the `since` that it replaces,** and the new number | `since` becomes the new height |
| Roster | The entry's operator's key | **The hash of the roster that it replaces,** and a version exactly one higher. It passes `CheckSuccessor` | A seat whose key or `Instance` changes becomes vacant |
| Rotation | The new operator's key | The key that it replaces, and no roster, so that a thief cannot outrun it | The key changes. The roster stands until the next replaces it |

A seat prepares a new entry only if, beside that [R]:

- its own operator has approved any change of a certifier's key, `Instance` or address. Otherwise a thief of the operator's key could appoint the chain's voters;
- for a rotation, its own `operator.json` has the new key, and the entry's among the former ones. So an old file approves no return to a stolen key;
- the entry changes at most one certifier's key, and leaves at most two seats vacant.

**C3. Each height is one choice, by ballots 1, 2, 3 and so on.**

| A seat signs | If | Having synced |
|---|---|---|
| *Status* (height, ballot, its lock's ballot) | The ballot is not below its promise | The promise |
| *Prepare* (height, ballot, entry's hash) | The same, and it has prepared no other in this ballot. Five statuses for this ballot show no lock, and C2 and C8 hold. Or the entry has five prepare votes from a lower ballot, which is at least as high as those five locks | The promise, the entry and its roster |
| *Lock* (height, ballot, entry's hash) | The ballot is not below its promise, and five have prepared the entry in it | The promise, those votes, the entry and its roster |
| *Commit* (height, entry's hash) | Five have locked the entry in one ballot | Nothing: it is a fact |

Five commit votes **choose** the entry. Lock votes never do. An entry that five have prepared is not judged again, or a withdrawn approval could block its height for good. A status travels with its lock's votes, and the leader passes over one that lacks them.

**C4. Only an intact process that entry *h* lists votes on entry *h*+1,** and only after it has installed *h*. Votes are verified by the keys in *h*, and not by the rounds' committee. A seat signs nothing, not even a commit vote, for a height that it has installed or passed. It answers with its newest entry.

**C5. Installing.** A seat that sees a chosen entry above its own takes these steps in order. It may skip heights.

1. It syncs the entry, its five commit votes and its roster.
2. On its loop, it switches to that roster and generation. From then on it takes no message from a key that the roster removes, on open connections too.
3. It signs *installed* (height, entry's hash), **only if it is intact and the entry lists it.** It repeats that to whoever asks.

**C6. An entry counts once five seats have signed *installed* for it.** Every other node, and the operator's commands, obey only an entry that counts, and sync it first. No node goes back to a lower height. A removed node keeps its data, serves nobody, and goes on asking. A certifier's key is retired only after the entry that removes it counts.

A node keeps the newest entry with its signatures, and the *links*: each entry that changed a certifier's key, with its commit votes. It verifies each link by the keys of the one before, and the newest entry by the last link's. So the chain grows by about 1 KB for each replaced certifier, and by nothing else [R].

**C7. Seats lead in turn.** Ballot *b* at height *h* belongs to seat (*h* + *b*) mod 7. Anyone may send a request to all the seats, and nobody else proposes.

- A seat that would prepare a request passes it on to all, and so *backs* it at this height. Once five back one that it backs too, it sends its status for ballot 1 to all. So a request that too few have approved opens no ballot [R].
- Its timer starts when it has five statuses for its ballot or higher. When that runs out it sends a status for the next. The timeout starts at a second, and grows by half with each ballot of the height, up to 8 s.
- Otherwise it moves up only to a ballot that three seats have reached, or five have prepared in.
- A leader proposes the highest lock if there is one. Otherwise, of what it and four others back, it takes every admission, and a rotation before a roster.

**C8. Admissions are paced.** Each seat has a token bucket for each other: three admissions at once, and one more a minute. It takes a token whenever it installs a new number for that seat, and prepares no new entry that would overdraw. The buckets are in memory, and full at each start. Only progress rests on this clock.

### Generations

**G1. A process is intact only if its data is in its own files, and holds the `since` and number that its newest entry lists.** Any other draws a new number at each start, keeps it in memory only, and signs nothing but its admission. That means no vote, grant, note, confirmation, briefing or *installed*. It asks again if the seat's `since` changes to another's. A number that is found in restored or copied data is never used.

**G2. Every promise carries its generation, and five count only within one.**

| Answer | Where the generation goes |
|---|---|
| Status, prepare vote, lock vote | In `Open`, in the four signed statements, and in `Prepared`. **A ballot belongs to one generation:** a seat refuses the number that it has promised under any other. Ballots and locks rank by (term, attempt), as now |
| Grant | In the signed statement, and once in the `Mandate` |
| Note of a mark, suspension | In the answer. The asker counts each generation apart, and asks again those that are behind |
| Commit vote, attestation, confirmation | Nowhere. They report facts, and keep their formats |

A quorum that was complete stays good in later generations, so no term ends. A liar can name any generation in an answer, so an asker keeps one answer for each seat, and never takes a generation from it. A sequencer takes it from an entry, and opens its next attempt at once, as no failure. Statements of generation 0 keep today's bytes, so stored votes verify.

**G3. A seat signs only in the generation that it has installed.** Asked in a later one, it fetches the entry first. A process that installs an entry which no longer lists it signs nothing more, and briefs nobody.

**G4. A newcomer needs briefings from five other seats.** Each is from an intact process that has installed an entry which lists the newcomer. It may be any such entry, so liars cannot void a briefing with another generation. The peer reads its state after step 2 of C5, and syncs it before it answers. That state and its word that it is intact are in one message, which repeats the number.

**G5. A briefing counts only if the newcomer takes all of it:** handovers, the newest round, the promise, the lock, claims, marks and suspensions.

- It takes the highest of each.
- If two promises have one number and differ in generation, or two claims have one term, it signs for neither. It still notes that term's marks.
- What it cannot take on one peer's word, such as a moved replica's signature, it takes on three. Until then that peer is not one of the five. The registry [does so now](forgotten-answers.md#proof). `adoptBallot` does not: it passes such a promise or lock over, and counts the peer.

Nothing of the chain's own ballots is merged.

**G6. It syncs all that, then its `since` and number, and then the stamp that calls its data intact.** Only then does it sign. A crash before the stamp begins again at G1.

### At the edges [R]

- **A new network.** `init` writes entry 0, with `since` 0 and no numbers. Data with no stored number has those, and the first start is excused as now.
- **An existing network.** Each node obeys its stored roster until entry 1 counts. That follows an entry 0 made of the sitting committee's keys alone. A seat prepares it if its roster is signed by the operator's key that the seat obeys, is no older than its own, and has no replacement under way.
- **`resume --last-state`.** The process takes the `since` and number of its seat in the newest entry that it can find, and goes without the briefings that it lacks. It may have forgotten votes, in the chain too, so it is one of the two faults.
- **A cold start.** The poll of `ops/rollback` carries each node's newest entry, as it does the newest round.

## Why it is safe

Five seats are a quorum, so any two quorums share an honest seat. It remains to show that a wipe does not spoil that.

**One entry at each height.** By induction, all agree on entry *h*. It lists one process for each seat, and only that one votes on *h*+1. It drew its number after its disk was last lost, and never uses that number after another loss. So within one height no honest seat forgets anything, and a wipe is only a crash. The usual argument for ballots applies. This is why the chain can readmit its own voters with no circle: a seat's former self voted only up to the height that admits the new one, which votes only above it.

**No promise is forgotten.** Let a quorum Q of generation *g* count an honest seat D, and let a later process of D be admitted in generation *n*.

1. *g* is below *n*, as the earlier process signs in no generation that does not list it (G3).
2. All of Q signed in *g* (G2). Q has four seats beside D, and five of D's six peers briefed it. So three did both, and one of them, H, is honest.
3. H had installed *n* or later when it briefed D (G4), and signed nothing in *g* after that (G3). So H signed first.
4. H still held what it had promised. Either it is the same process, or it is a later one that became intact before D did, and the claim holds of it by induction.
5. D took all that (G5). So it is at least as strict as its former self had promised to be.

This holds whenever Q is completed, and even if the former self still runs. No ballot spans two generations, so D never votes in a ballot in which its former self did. So a wiped seat no longer counts as a liar beside a lying sequencer.

**A removed key.** When its entry counts, three honest seats have stopped answering the key. Their later incarnations are admitted by later entries. So no request that is first sent after that gets five answers in one generation.

**A retired certifier's key.** Five *other* seats installed its removal (C5, G4), so at most one honest seat can still vote at that height. With two liars and the key, that is four. Votes from before do not add to them, as until then honest seats committed only to the true entry (C3).

## Drafts that failed

Each trace is a shortest one, with the steps of a quorum run together. Seats 5 and 6 lie, and sign everything. `go test ./test/model -v -run TestEachRuleIsNeeded` prints them in full.

The first three were surprises: the search for safety found them in what we took for the finished design, and the first only at the deeper bounds. The next five were suspected, and the search confirmed them.

| Draft | What goes wrong | Mended by |
|---|---|---|
| Five lock votes choose an entry, as clients never see one | Seats 1 and 2 lock A, and the ballot is abandoned. The next chooses B, which replaces seat 0's key, and B counts. The retired key and the liars then add their locks to the two on A. **Two entries at one height** | C3's commit votes |
| A newcomer takes part in the chain once an entry lists it, since it has nothing there to merge | Seats 3 and 4 prepare A. Seats 0, 1 and 2 choose B, which replaces seat 0's key. Seats 1, 2 and the newcomer install B, so it counts. The retired key signs A, and seats 3 and 4 lock it and commit. **Two entries** | G4 before any signature |
| Three honest installers shut a key out, whoever counts the answers | Seat 0 moves, and its old process runs on at entry 0. Entry 2 removes a replica, and seats 3, 4 and the new seat 0 install it. Seats 1, 2 and the old seat 0 **still answer that replica** | G2. Answers with no generation still need `tenure` |
| Any five seats' *installed* will do | As the second, with the departing key as the third honest installer | C5 |
| A request names only a fresh number | Seat 0 asks, crashes, asks again and rejoins. The first request is then chosen, and **shuts the running seat out** | C2 |
| Whoever has a request may propose | A liar opens a higher ballot at every tick, and **no entry is ever chosen.** With turns that always begin at one seat, a liar there fills every height with its own requests | C7 |
| A newcomer takes the highest claim | Seats 0, 2 and 3 grant term 2 to A. Seat 0 is wiped, and hears first of B's claim, from seat 4. Seats 0, 1 and 4 grant it to B. **Two leaders.** The same with a ballot's number gives two roots | G5 |
| The wiped seat votes on its own admission | It prepares A, is wiped, and prepares B. **Two entries** | C4 |
| Each admission is a new version of the roster [R] | A suspension holds for one version, so any rejoin would lift it in the middle of `recover`. And a liar could outdate each roster that the operator signs | C1 |
| A later generation's ballots outrank all earlier ones [R] | A certificate can stand in for a lock, and its format has no room for a generation. Packed into the term's high bits, it would pass 2^53, which not every reader of JSON keeps exact | G2 and G5 |
| A removed key never gets five again [R] | Seat 0 answers it, and then installs. Seats 3 and 4 answer after the entry counts. That quorum is harmless to a successor that asks five seats, as seat 0 answered first. But nothing may assume that the old key is done: `recover` still needs its suspension | A weaker claim |

The forgotten mark is the trace without G2, in 11 steps: seat 0 notes the mark and is wiped. Seats 1, 2 and 3 brief it. Seats 4 and 1 note the mark, in different generations, and the entry is accepted. Seats 0, 2 and 3 then elect a restored replica that lacks it.

## The price, and the limits

- **Two silent seats and a wiped one pause the rounds and the chain,** until a fifth answers or one is resumed. So no roster can change while three seats are out.
- **`replace --cancel` no longer helps once two more seats have failed.** The old key's seat is vacant by then, so that is the same case [R].
- **Two retired keys and two liars can fool a seat that missed both replacements,** and then any node that missed them. `TestLimits` shows it in 40 steps. Handovers have the same limit, so retired keys must still be erased.
- **Each generation costs a new ballot,** and one more round trip for the marks in flight. Whether clients notice is not measured. A seat may put off installing until its round is locked, as any delay is safe.

## What was searched

Seven seats, of which two lie. In the searches for progress, only those that are neither wiped nor sound do. Messages are late, lost or repeated at will. The sequencer and the chain's leaders may lie, and there is no record. Any replica may hold any log that there has ever been. A replaced process may run on, except in the rows marked *gone*.

| Model | Wiped | Bounds | States | Needs `-deep` |
|---|---|---|--:|---|
| Rounds | One | 2 ballots in each of 2 generations | 231,090 | |
| | One | 3 in each of 2 | 20,946,113 | Yes |
| | Two together | 2 in each of 2 | 3,384,306 | Yes |
| | Two in turn | 2 in each of 3 | 11,619,080 | Yes |
| | One, twice | 2 in each of 3 | 7,231,623 | Yes |
| Marks | One | 2 terms, 2 claimants | 88,528 | |
| | Two together | 2 terms, 1 claimant | 284,088 | |
| | One | 3 terms, 1 claimant | 5,285,761 | Yes |
| | Two together | 2 terms, 2 claimants | 1,043,331 | Yes |
| | Two in turn | 2 terms, 1 claimant | 8,117,265 | Yes |
| | One, twice | 2 terms, 2 claimants | 15,520,285 | Yes |
| Chain | None; two rosters race | 1 height of 2 ballots; 2 heights of 1 | 14,975; 749 | |
| | One | 2 heights of 1 | 73,816 | |
| | One, gone | 1 height of 2 | 127,700 | |
| | Two, gone; one twice, gone | 2 heights of 1 | 5,181; 2,128 | |
| | One, whose key leaks | 2 heights of 1 | 228,322 | |
| | None; two rosters race | 1 height of 3; 2 heights of 2 | 1,104,405; 793,117 | Yes |
| | Two, gone; one twice, gone | 3 heights of 1 | 2,016,311; 363,895 | Yes |
| | One, whose key leaks | 1 height of 2 | 2,626,889 | Yes |
| Progress of a rejoin (gone) | One, with six sound peers; with five | 2 heights of 1 | 68,909; 37,734 | |
| | Two; one twice; both with five | 1 height of 1 | 1,597; 458 | |
| | One, with five | 1 height of 2 | 652,199 | Yes |
| | Two, with five | 2 heights of 1 | 22,398 | Yes |
| Progress of rounds (gone) | One, with five | 1 ballot in each of 2 generations | 16,533 | |
| | One, with five | A higher ballot in the second | 3,268,509 | Yes |
| Liars that keep asking; keep proposing | | Without end | 545,386; 573 | |

None of these finds anything wrong. The largest takes 94 s and 3.4 GB. The default tests take about 10 processor seconds and 100 MB. Each of 22 rules is also left out in turn, in 33 searches, and each of those finds its fork, loss or stop.

*Progress* means that from every reachable state, with the liars silent from then on and all that only they knew lost, some execution finishes with one more ballot and one more height. Two small models with a clock show that two liars delay neither a round nor an honest change by over 100 message delays. There the bucket refills in 24 delays, far faster than C8's.

**What did not finish.** One wipe with two ballots at each of two heights passed 11 GB. Three searches passed 3.8 GB, and were cut down to the rows above: two replicas' claims beside two wipes in turn, three heights with two replaced processes that run on, and progress after two ballots in each generation. None had found anything.

**What made the others finish.** Sorting the seats that are never wiped was not enough: two ballots in two generations did not end in 25 s. A signature that can no longer reach a quorum only binds its signer, so the search drops every state that has one. That case then took 231,090 states.

### Not modelled

- **The models together.** Those of rounds and marks take the chain's result as given. That of the chain reduces the briefings to five installations.
- **The chain's commit votes, unless a key leaks.** Elsewhere five locks choose, which allows more.
- **More than one round,** and so tips, speculation, commit votes, certificates as bases, and handovers. `TestExplore` has chains of rounds, but no wipes.
- **More than one entry in a term,** Raft itself, several shards, lying replicas, suspensions, restarts of a log, and confirmations.
- **Disks.** A sync and its signature are one step, so the order in C5 and G6 is not searched. A restored seat keeps only its number: what else it has can only make it stricter. Old data that looks intact is one of the two liars.
- **Former keys in briefings.** To pass one over is to leave out G5, which is searched. Taking it on three peers' word is not.
- **Rotation, approvals, vacant seats, links, and all under "At the edges".** A thief's roster is only a rival change. A vacant seat is a newcomer that never joins.
- **C7's timers, seat by seat.** In the timed models the honest seats act as one.
- **More than two newcomers, three ballots or three heights,** `tenure`, the lease and `ops/rollback`.

## What building it taught

The ballots (C3) went in as designed. All that changed was at the edges, which the model leaves out.

### The first entry took three tries

| Try | What was wrong |
|---|---|
| `init` writes entry 0, and an old network has another path | Two paths, of which tests would nearly always take the one that old networks do not. So there is one: entry 0 is only the committee's keys, and the seats choose entry 1 at their first start |
| Seats choose entry 1 only if no replacement is under way | The first upgrade of a real d23a4452 network had, by a slip in the script, a replacement that nobody had approved. That release published those at once. Rounds went on, but nothing could change or rejoin, and to call the replacement off needed the chain |
| Entry 1 takes the roster's key [R] | A thief's roster from before the upgrade would appoint a third liar |
| **Entry 1 keeps the sitting key, and that seat is vacant** | Chosen. The roster's key comes in with its admission, which needs the approvals |

A handover can change the sitting committee while entry 1 is being chosen. If each seat made entry 0 from its own, a lock would then name an entry that the seat could no longer derive. So the request carries the committee, and the entry's hash depends on nothing else.

A node with no entry must tie a chain to the committee that it knows. The first rule took a chain in which *any* entry had those keys. But strangers can make a chain of their own that ends with them. Now one of the chain's sets of *voters* must be that committee, or one key from it (`TestAChainOfStrangersKeysIsRefused`).

### Other differences

| The design | As built, and why |
|---|---|
| An entry names the one before | It also names the last link. Otherwise a liar could drop the early links, and the node could no longer prove its entry to an older one |
| A seat syncs the entry and its roster with each vote | It syncs the requests. C2 is pure, so they give both |
| Statuses, votes and requests are messages | One message has all that a seat now says. Any one makes up for those that were lost, so there is no resending for each phase, and a liar can fill nothing |
| Any request is passed on | An admission is backed only while its own seat asks. After all seven were copied and then resumed, their old requests stayed in each other's pools. Each leader proposed several, each seat refused an entry with its own, and **nothing was ever chosen again** |
| A seat backs a request | It backs up to four rosters, or two copies of the operator's folder could split the seats three to four |
| Any seat may vote on any request | None votes on its own seat. So five others are running when a certifier is shut out, which closes the case of two silent seats in a replacement |
| Every roster passes `CheckSuccessor` | Not the first after a rotation. A thief can sign a roster that nothing may follow |
| Ballot 1 is the first | It is skipped if its leader is asking to be admitted. One rejoin in seven waited a second for its own turn |
| A file that cannot be read stops the node | The votes' file is seldom written, so its bad sectors add up. A seat that cannot read it now rejoins, which is always safe |
| A seat's timer opens the next ballot | Only while five back a request, or it has a lock. A liar could ask and withdraw, and leave the seats in ballots of 8 s for good |
| A node stores its entry | A certifier stores it twice, beside its data and in it. Either could go back without the other |
| Nodes of two protocols exchange only rosters | The chain's messages cross too, while an upgrade is unfinished. A switch that left four seats on one program and three on the other could not otherwise be called off. That was not enough: seats that had fallen back waited for peers on the other protocol to answer their start. One whose machine has kept running now votes in the chain while it waits |
| Any node that answers can take a roster | A seat whose loop hangs cannot vote. So on trial its sign of life now comes through the loop, and it falls back by itself |
| A leaving leader is shown the roster first, and yields | It cannot verify one that is not chosen, and once that is, the seats no longer hear it. So it yields for 5 s when it is shown the request |

We considered letting any certifier vote while `ops/rollback` holds it, so that a roster could change then. But that wait is the only thing that shows a snapshot.

### What it costs

| | |
|---|---|
| From a request to the word that it counts | Nine message delays (`TestAnAdmissionCountsInNineMessageDelays`) |
| The chain without its roster | 2,003 bytes at first, 2,238 after 2,000 changes, and 1,296 more for each replaced certifier. The design guessed 1 KB |
| A seat at rest | One message a second |

Opening a roster is the one dear step, and a lying leader could ask for it with every message. So a seat looks at one proposal in each ballot, and only after its five statuses.

### The storm

`TestAStorm` runs five real seats that crash, are wiped, restored and replaced, against two liars who see every message and tell each seat something else. It counts any three honest votes as a quorum, so it sees a fork that the liars *could* complete. In 400 seeds 4,967 entries were chosen, and at 942 heights honest seats prepared rivals. None forked or stopped.

A storm is weak where a bug needs a lock on just three seats and then a lying leader: twelve seeds missed a voter that ignores locks. So each rule of the voter also has a direct test. And its first check asked the product whether a seat was listed, and so missed a bug planted in just that function.

### Room for more requests

A kind of request is a type with a statement and an `apply` (`roster/requests.go`). What each seat must judge for itself goes in `Seat.judge`. That is asked again four times a second, so a request can wait for evidence as one now waits for approvals.

## Votes that cannot be read

A seat's votes on the chain are seldom written, so two bad sectors could add up and stop it. The first fix counted an unreadable file as lost, since to rejoin is always safe. It is not always live: a test that fails all seven seats' reads for 168 ms then made all seven rejoin at once, which stops the rounds until `resume`. The votes are now kept in two files, and a seat that can read neither stops, as it does for its other files. The first draft wrote the spare second. A reader showed that a crash between the writes, a full disk and then damage could make a seat forget a promise that it had signed. So the spare is written first, and a seat that has only the spare does not start until it can write both.
