# Rounds that wait for no one

**Decision.** Certifiers attest each step of a slice to its leader. The leader offers every attested step, and the sequencer takes each shard's furthest. A voter checks five
attestations in place of the slice. Waits of up to 2 s, bookings, shrinking caps and straggler reports are gone. They are recorded in [slow-shards](slow-shards.md) and [overload](overload.md).

## The problem

A slice was all or nothing, and every voter had to hold every shard's. So a late slice was wasted and the next was larger, and five seats for each shard were not five for all.
Each rescue was added after an incident. `pace.go` alone had seven flags and counters for each shard.

## What was chosen, and why

| Question | Options | Choice |
|---|---|---|
| Who collects attestations | The sequencer, as it did `SliceHeld`; the leader | The leader. It needs them for its window anyway, and it can verify them. The sequencer then talks to no checker |
| Is the shard in the statement | The design leaves it out | It is in. Without it any replica could get another shard's range attested. That is a true fact, but the old test "a slice from another shard's replica" would have had to go |
| How long a round waits | Twice the previous round's median; twice this round's | This round's. It needs no memory, and covers a hiccup that hits all shards at once, which is the case that matters: a lasting delay is met by leaders cutting early |
| When the last step is cut | By the leader's timer always; at the sequencer's word always; early only if it must | The last. With a timer, a close that is held up by a full pipeline leaves every later round one behind for good |
| How a leader knows its reach | From the window's rate; from its last steps' times | Both, whichever is longer. The rate is optimistic about fixed costs, and the times know nothing of a sudden backlog |
| After a change of committee | Attest the steps again; build again | Build again. It is rare, and needs no code |

## In simulation, against the design before

Shard 1 is offered 2,000 a second for 20 s, in `internal/shard`'s tests. None expired in any cell.

| Case | Certified before | Now |
|---|---|---|
| Each shard has two narrow links to different seats, at 4,000/s | About the links' worth, a quarter | All, with no wait |
| 600 ms each way to the certifiers | 36,160 of 40,000 | 31,257 to 37,809 across the three cases, so about the same or a little worse |
| Parts take 600 ms; three seats lose each first step | 38,640; 38,880 | |
| Two liars beside one slow honest seat | 24,573 | 24,320 |
| A link of 1,000 a second, offered 1.5, 4 and 10 times that for 14 s | 15,099; 16,499; 18,148 | 15,557; 17,239; 18,766 |
| The other shard's longest wait, meanwhile | Up to 1.6 s allowed | 1.12 s |

## Wrong guesses

- **That the allowance for fixed overhead could go.** I took "parts take 600 ms" for artificial. Without the rule the window stays at its least, and 5,732 were certified. A read from a
  slow disk in every step looks the same, so it came back, in three late steps where it had been 2 s.
- **That a new ballot should drop all that is not sealed.** With every job on every node at 300 ms, a step took longer than a ballot, so none was ever attested and rounds stopped for good.
  Checkers also worked through the abandoned builds first. The oldest slice is now kept, and a checker drops what its leader has given up.
- **That a kept slice is harmless.** Seed 1540 then stalled: one flipped bit on the way had all seven attest another fact, and the slice was kept through every ballot.
  One that three seats doubt is built again.
- **That a sole shard must never skip a round.** I added that while chasing the stall above. Removing it failed no test and changed no figure, so it went.
- **That a newer build is any that arrives later.** Parts travel on several connections, so a round's first can be overtaken by the next round's. Builds are numbered.

## What is left

- With `--round 50ms`, three rounds ahead is 150 ms. A shard that needs over 250 ms for its smallest step is left out where it used to be waited for.
- A leader whose last steps are lost builds the whole round again, which delays that round's proofs.
