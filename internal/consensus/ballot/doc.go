// Package ballot is the protocol by which the committee certifies rounds. It
// does no I/O and reads no clock.
//
// A sequencer opens a ballot, has each header prepared, then locked, then committed.
// Five commit votes from one ballot are the header's certificate. Any two sets
// of five share an honest certifier, so with at most two liars, and whatever
// the sequencer does:
//
//  1. The headers prepared in one ballot form one chain. An honest certifier
//     votes for one first header, and after that only for the child of its tip,
//     which only moves forward.
//  2. If five lock a header in ballot b, every header prepared in a later
//     ballot is that header or descends from it. Three honest certifiers locked
//     it, or a descendant, before they promised anything higher. One of them is
//     among the five statuses that justify the later ballot's first header, so
//     that header stands on a prepare certificate ranked at least as high.
//
// An honest certifier gives a commit vote only on seeing five locks. Hence all certified
// headers lie on one chain, and no round has two roots. And no honest commit vote is left
// on a round that was abandoned, for keys that later retire to add theirs to.
//
// All that assumes that honest certifiers forget nothing. One that loses its disk returns in a new
// generation, and five votes count only within one: see [Epoch.In], and package certifier for the rest.
//
// [Voter] is the certifier's side. Its [Output] says what to sync and what may
// be signed afterwards. [Tally] and [Canvass] are the sequencer's side.
//
// TestExplore runs this code against two liars and a sequencer that sends anything it
// has the signatures for. With any one rule cut, it prints an execution that forks.
// Three ballots and two rounds, 25 million states, take five minutes:
//
//	go test ./internal/consensus/ballot -v -run 'TestExplore$' -bounds 3x2
package ballot
