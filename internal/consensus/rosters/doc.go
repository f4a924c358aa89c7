// Package rosters is how the seven seats choose the chain of entries that package roster defines.
// It is apart from the rounds, so that it moves while they are paused.
//
// Each height is one choice, by ballots 1, 2, 3 and so on, which the seats lead in turn:
//
//  1. Anyone sends a request to the seats. Each that would grant it backs it, and passes on any but an admission (pool.go, judge.go).
//  2. Once five back one, each seat promises ballot 1, and says which entry it has locked, if any (turns.go).
//  3. The leader proposes the highest of five such locks, or else what five seats back.
//  4. Five prepare votes let a seat lock the entry, and five locks in one ballot let it commit (voter.go).
//  5. Five commit votes choose the entry. A seat syncs it, obeys it, and only then signs that it has installed it.
//  6. Five such signatures make it count, and only then do other nodes obey it (seat.go). A seat that waits after a full stop takes this step too (waiter.go).
//
// Any two sets of five share an honest seat, which prepares one entry in a ballot and reports its lock.
// So one entry is chosen at each height. A wipe does not spoil that: only the intact process that an
// entry lists votes on the next, and a process that has lost its data is never listed again.
//
// Safety needs no clock. journal/certified-rosters.md has the argument, and the drafts that failed.
package rosters
