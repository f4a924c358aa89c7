# A restored seat beside two liars

**The rule for marks below now holds only after `resume`.** It could [still lose a spend](forgotten-answers.md#why-four-peers-cannot-do), so a seat waits for five intact peers.

**The problem.** The fault model allows two liars and any number of wiped, restored or copied nodes. Five seats sign each lock and mark. Let those be the two liars, a seat D and two honest holders. D is wiped, and the holders are cut off. D's [count](four-intact-seats.md) ends on the liars and the two seats that missed it all, and those five are a quorum that has forgotten.

The simulation had not shown this, since its liars never called themselves intact, its restored seat did not know that it was restored, and two checks were eased in that mode. With those changed (theme 49), two wrong outcomes came within the first three seeds:

- The five confirm a stale *unspent* (`stale-unspent`).
- If a replica is wiped too and the leader is cut off, the third replica, which missed the last entries, is elected and overwrites accepted spends (`marked-entry-changed`). In shard 0 the entries hold the locked rounds, so by reasoning it can fork as well. No run was taken that far.

## What no rule can do

To D, that is byte for byte a network in which two seats and a replica are dead for good, and nothing was lost. So any rule that resumes the one unattended loses a spend in the other. Something must wait. The choice is only how little.

## The rules

**Marks** (`fence/doubt.go`). Until five intact peers have answered, D asks each shard's replicas for their term and last position, and serves a shard only once all have answered. It grants only a new term, and only to the longest log. It notes no mark of a term that a replica has left. One copy of each accepted spend survives, so one of those logs has it. The first mark that D notes ends its doubt of that shard.

**Locks** (`certifier/rejoin.go`). With the log safe, ballots are too. A confirmation does not pass through the log, so D signs none until it has locked a header that it was asked to prepare since its start. The sequencer logs a round between those two requests, so it still led after D began, and had every earlier lock. This needs the transport to drop what was sent to a process that has ended, as it does.

**Intact** now means both, and that the marks are on D's disk. D also goes on asking its peers after the count, as liars can always answer first.

| Option | Why not |
|---|---|
| Five intact seats, always | Stalls two dead seats beside a wiped one. So could two liars, by silence |
| D confirms once it has seen a round certified | A liar can pass on an old certificate that D lacks. That rule had also made D intact |
| D confirms once it has any new lock | A deposed sequencer repeats an old `Commit` |
| D marks its grants as unsure, and the candidate then needs every replica's vote | Covers elections only. A leader that slept through a term still gets its marks noted, with a wiped follower's acknowledgement. It also changes Raft's campaign |
| D notes a mark that every follower has acknowledged | An idle leader repeats old acknowledgements, which show nothing |
| Most of the shard is enough, if those replicas are intact | Stalls less: it would ride out a dead replica. But replicas would need stamps again, and one on a snapshot would defeat it. Not built |
| All seven seats end the doubt | Three copies and two liars can be the very five that signed |
| Store marks that are only hearsay, and pass them on | A new file and a new message, to make a seat intact sooner while a shard is down |

**What it costs.** Nothing while five other seats are intact and answer: no replica is asked. Otherwise, a shard with a silent replica gets no service from D, and stops if it needs D. That is two seats down, a third wiped and a replica down, or three copies and a replica down. `status` names the replica, and `resume` on D ends the wait. A restored seat confirms lookups about one round later than it did.

**Wrong guesses.** The first plan was to leave the second case as a limit, since every design in view changed Raft's votes, its commit rule and the replicas' stamps. Letting the seat ask the replicas itself needs none of that. A first scripted test passed for the wrong reason as soon as the seed moved, as its liars were fickle and its leader had changed. The theme chooses its victims when the fault comes.
