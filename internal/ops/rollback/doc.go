// Package rollback keeps nodes that have gone back in time from certifying old rounds
// a second time. They may have been restored, wiped, copied, or put back on a disk
// snapshot, and the last of these leaves no trace on the node.
//
// A certified round proves that it exists, so one holder of a later round is enough to
// stop them. No round proves that it is the newest, so the holders must be asked.
// A [Gate] stands before each node, and does both.
//
// # Before a node starts
//
// It asks every other node for its newest round (poll.go). Peers
// that have seen rounds go on since their own start let it in at once. Otherwise the whole
// network may be starting cold, and a silent node may be the only one that has not gone back.
// So the node waits until all have answered (unheard.go), and a replica until it has read
// the archive (archive.go). No timer ends that: only its operator's word does, for what the
// node has named in this very wait (word.go). The logic is then given the newest round before it hears
// anything else, but never on the word of fewer than five certifiers. A node that wakes
// from a long sleep does the same (wake.go).
//
// Data that is known to be old asks for more (standing.go): peers with proven data must
// vouch, or its operator must declare it the last state. One voucher is not enough, as
// it may lie, or have been down since before the backup. A set of vouchers must hold
// every certified round:
//
//   - Four certifiers. Two of them signed any round that five signed, and two
//     liars are too few. A starting certifier needs four peers anyway, and a
//     replica five, so one restored node in a sound network waits for nothing new.
//   - Or, for a certifier, a majority of shard 0, whose log has each round before
//     it is certified. A replica cannot go by that: it may vote in an election at
//     once, and only the certifiers' marks keep that vote from losing entries.
//
// A certifier on copied data starts, but does not vote without such a reason (copies.go).
//
// # Afterwards
//
// A holder may come late, so every node shows the certifiers a round that the network
// does not seem to build on (watch.go). A certifier votes for nothing below the newest
// round that it has been shown. If it is shown two rounds that cannot be on one chain, it
// stops voting for good (fork.go). It believes only what five of the committee in office
// have signed, so neither liars nor retired keys can stop a sound network.
package rollback
