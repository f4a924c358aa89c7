# The log, its cuts, claims and marks

## The problem

An accepted spend must survive crashes, and a restart must land on exactly the certified root. Both follow if the tree is a pure function of the log and of the cuts that rounds name. Throwing a speculative round away then moves no spend, since they are all still in the log.

That puts all the weight on one property: a position, once used, names the same entries for ever. Raft gives it only while disks never go back, and a disk restored from backup looks healthy. If A and B hold a spend and B is restored, B and C will elect a leader without it. If a cut had named that position, no replica could reach the certified root again.

## The decision

The committee is the witness. It is already there, and rounds stop without it anyway. An entry is committed when five certifiers have synced a *mark* at or past it, and a term belongs to the *claim* that five have granted. Cuts stay at or below the mark. `docs/design/log.md` has the rules. The price is one more round trip and one more sync before *accepted*, and up to 200 small syncs a second at each certifier.

We started from that plan, and changed these parts of it.

**Any five grants that the log covers, not the highest mark of all.** A mark that reached one certifier just before its leader died binds nobody, yet under the first rule it would stop a shard that had lost the entry. Any five grants already include an honest witness of each mark that five noted.

**The claim comes before Raft's term changes.** Letting Raft become a candidate, and holding its requests for votes until the grants arrive, is simpler. But each failed try then raises the term, and a candidate's higher term deposes a working leader. We keep the granted pre-votes from Raft, count them ourselves, and tell it to take over only with the grants in hand. With the committee down, a replica asks for the same term again and again.

**A follower that went back costs no election.** Raft ignores a rejection at or below what the follower has acknowledged, so a wiped follower never catches up. The plan was for the leader to start a new term. In shard 0 that also restarts the sequencer, and a late duplicate of an old rejection would do it too. Removing the follower from the leader's own copy of the configuration and adding it back resets its progress, and a false alarm costs one probe. This is why the number of replicas must be odd: 2 of the remaining 2 is a majority of 3, and 3 of 4 is one of 5, but 1 of 1 is not one of 2.

**Raft never sees the data.** Its source shows that it clones each proposal, reads a lagging follower's entries synchronously, and panics on a read error. With only terms and indexes in Raft, an entry goes from the message to the write buffer with one copy, old entries are read in a job, and a damaged one is just a message that is not sent yet.

**No vote is stored, but the term is.** Only one candidate in a term can show five grants, so the vote adds nothing. We nearly dropped the term too, as safety does not need it. Liveness does (argued, not seen): a voter that forgot its term could help a deposed leader sign a mark that two certifiers note and the next leader erases, and then some majorities with some five certifiers would stall on intact disks.

**No running hash in marks.** A replica that restarts its log after a copied tree cannot know it, as cuts do not carry it. Each entry has a checksum from its leader instead, and the certified root catches any other divergence.

**Certifiers do not check a mark's signature.** It arrives from its signer over an authenticated link, and whoever is shown it later does check. At 32 shards that saves 6,400 checks a second on each certifier's one loop.

## Raft with guards, or a plain primary-backup log

Claims already make terms unique and leaders complete, which is what Raft's election is for. So we built the log without Raft as well: commit `deef3cb`, in `internal/consensus/shardlog/_plain`. It shares the files, the fence, the repair and the tests (less the one about votes). It has no vote, and a follower that finds a gap simply says "resume after my mark".

| | Raft and guards | Plain |
|---|---|---|
| Lines of code in the package, without comments and blanks | 1,474 | 1,201 |
| Scripted tests, and seeded storms | pass; 4,000 seeds | pass; 1,000 seeds |
| Failover after a kill, median, simulated: local links | 50 ms | 48 ms |
| The same, 30 ms round trip | 215 ms | 183 ms |
| Allocations an entry, all ten nodes | 327 and 335 | 138 and 138 |
| Proposal to mark, p50 of 128 KiB entries, alternately | 19.9 and 18.7 ms | 24.3 and 22.5 ms |

The last row was taken at a load average above 50 with the disk saturated by other work, and shows only that the disk decides. The Raft version gave 2.0 ms at a load average of 14.

Honestly read, the guards have outgrown the library. We override its timers, pre-vote count, commit index, snapshots, storage of data and progress tracking. What is left of it is log matching, flow control and a second election that safety does not need. The plain log is 19% shorter and saves a round trip at failover. Three guards also lean on behaviour that the library does not promise: the text of the context that forces a vote, a take-over message entering the next term at once, and a local change of configuration resetting progress. An upgrade of Raft needs the scripted tests rerun with care.

We kept Raft, narrowly. Neither 32 ms once a failover nor 200 allocations an entry shows in a wait of 1.3 s. Its log matching and flow control have years of use behind them, and its own assertions stay on in production as a second opinion. The plain log's first run had a bug in just the sort of code that the library supplies: it counted one broken connection as a whole period of silence, and deposed a healthy leader. If an upgrade ever breaks a guard, switch to the plain log in place of adding another.

## What the tests found

- **A failover took 300 ms or more, where 50 was expected.** A replica that grants a pre-vote stands aside for 300 ms, and that wait outlived the election that it was for. A leader killed soon after winning left its followers still waiting.
- **A dead leader came back to life for 600 ms.** A follower saw the connection break, then got a last append that had been on its way down another one, and trusted it. For 200 ms after a break, the leader's messages are now stored but prove nothing.
- **Stalling the whole machine for 3 s changed the leader,** eight terms in ten stalls. On waking, the leader saw by the clock that no certifier had answered lately, and asked to be relieved. Every suspicion is now counted in ticks, so a stall counts as one.
- **A leader cut off from the committee was never relieved under load.** It waited for a moment with nothing uncommitted, and none came.

The simulation of the whole network found one more: the leader went on trimming while a follower copied a tree, so each copy could be too old by the time that it was done. The leader now keeps more while it is telling a follower to copy. The log's own tests copy a tree in no time, and could not have seen it.

The seeded storms (loss, delay, one-way cuts, pauses, power loss, rollbacks, flipped bits, full disks and two liars) passed their first 1,000 seeds, which said more about the storms than about the code: all four faults above came from scripts. So we planted 18 bugs, one at a time, such as a mark by four, a claim with no nonce, an answer before its sync, and each Raft guard removed. The scripts caught 16, and 60 storms only 7. The two survivors were in the files (see `log-files.md`), and are now caught. The storms missed an early commit because it does harm only in a narrow race; they now check, at each first read of an entry, that five certifiers have noted it, and catch 10. They still miss most faults in a certifier's own rules, which only the scripts cover.

## Left as it is

- Voters still refuse a shorter log. If only two of three replicas are up and the longer log's tree is loading, the shard waits for it.
- A leader stays where a failover put it. Nothing moves it back to the preferred replica.
