# A lone lock beside six snapshots

**Found by** a run of more seeds than the suite plays, during unreleased work that history keeps as 853c29ef. The counts of seeds below are from that tree, unless they say otherwise.

**What failed.** Seed 117 of `TestSnapshotsCertifyNothingThatOneHolderRemembers` certified round 9 twice. The suite plays ten seeds, so only `-seeds 150` showed it. Every node but one certifier had gone back to a snapshot. That is [outside the fault model](../../docs/guarantees.md#where-they-stop), but it is the very case for which a cold start waits for every node.

**Why.** That certifier heard of round 9, and lost power 0.6 s later. A seat stores a round only with its next vote, so it came back with round 8, and a lock on round 9. No disk had the certificate. The poll waited for the holder, but carried only rounds. Catching up carried locks, but ended with any four peers. The new ballot's Open to the holder was then lost, and the six others promised with no lock.

Of 180 seeds with a certifier as the holder, two showed it, and none did at c3b7a17e. With every Open to that seat dropped, nine of 50 showed it, and two did then.

**A wrong guess.** We first meant to require that a round is kept whenever the holder has voted to commit it. But a lock binds only a ballot that hears of it, and any five promises open one.

| Option | Verdict |
|---|---|
| Store each round as it is announced | Not built. One more sync a round, and a gap until that ends |
| Catch up from every seat after a cold start | Not built. A second wait, which would need its own rules for a quorum start and the operator's word |
| Promise nothing below the highest locked round that the poll names | Not built. A liar could name any number, and stop the start |
| The poll carries each lock with its votes | Built. It adds no wait and nothing stored |

**The fix** (`rollback/locks.go`). When its poll ends, a seat learns the newest round, and then adopts each lock by the checks that catching up uses.

- A liar can only withhold a lock, or show one that five seats did prepare. One that is forged, or lacks its ancestors, is passed over and hides no other.
- A promise is stored in one write with the lock. A seat that loses power before that polls again.
- No wait changes, so a quorum start and `resume --last-state` go on when they did.
- A lock takes 8 KB or more, and a waiting seat asks ten times a second. So a request names the lock that it has, and each is sent once.

**A second hole,** found by reading. A lock binds only later ballots. A sequencer that lies, or wakes from a snapshot of memory, could go on in the lock's own ballot, where the six had forgotten their votes. Adopting a lock now also moves the tip to it, as a Prepare on that base already could.

**Tests.** `TestSnapshotsKeepARoundThatOneSeatHasOnlyLocked` drops every Open and Inquiry to the holder, and all five of its cases fork without the fix. The simulation's theme 67 passes 100 seeds, and forks on its fourth without it. Its first draft also let the six forget marks, and one seed of 40 then called an accepted spend not pending. The poll carries no marks, so the theme excuses that for spends accepted after the snapshots.

**Cost.** Two optional fields in the poll's messages, and one lock from each peer at a cold start.

**What remains** with three or more seats on snapshots: those forgotten marks; a holder that is silent at a quorum start, or is waived; and a lock whose sequencer was given a new key before the start, since its endorsement no longer counts.
