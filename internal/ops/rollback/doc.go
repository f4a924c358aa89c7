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
// from a long sleep does the same (wake.go). A change of program is no start in this sense (continuity.go).
//
// The last round may be stored only as a lock, so a certifier also takes its peers' locks from their answers (locks.go).
//
// If the certifiers have approved it, five of them on intact data and the archive end the wait
// for silent nodes too (quorum.go).
//
// A certifier on its own data starts without the replicas, so that a lost shard can be recovered.
// It then votes only once those that sequence have come through their own wait (leaders.go).
//
// # Data that is known to be doubtful
//
// The wait does not show that anyone has the newest round, since all may be old. So a certifier's data is intact only if
// it has been marked so, and is still in its own files (standing.go). On any other, it signs nothing until five intact
// seats have admitted and briefed it: see package certifier. Even on intact data, which may be a snapshot, it first merges
// the locks and marks of five seats, of which four are intact. Only its operator's word replaces either, or a first
// start, in which no node and no archive has any round.
//
// The certifier keeps that count, and the Gate tells it how its own data stands (count.go). Nothing else counts
// towards it. A replica, a gateway or an archive can show that a round exists, but may have stopped before the
// last one. A replica needs no count of its own: it cannot lead without five certifiers, whose marks bind it.
//
// # Afterwards
//
// A holder may come late, so every node shows the certifiers a round that the network
// does not seem to build on (watch.go). A certifier votes for nothing below the newest
// round that it has been shown. If it is shown two rounds that cannot be on one chain, it
// stops voting for good (fork.go). It believes only what five of the committee in office
// have signed, so neither liars nor retired keys can stop a sound network.
package rollback
