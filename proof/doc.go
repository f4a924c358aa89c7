// Package proof defines Keelstone's public formats and verifies them: spends,
// the state tree's hashes, round headers, certificates, state proofs,
// confirmations, consistency proofs, proof files and bundles. It imports nothing from the
// servers. docs/reference/formats.md gives every byte layout.
//
// Trust starts at a [Network], read from network.json. A [Verifier] checks a
// [Checkpoint] against the committee and returns a [Certified] round, which
// only a Verifier can make. State proofs are checked against that:
//
//	round, err := verifier.Verify(checkpoint)
//	answer, err := round.State(id, stateProof, proof.Freshness{MinRound: seen})
//
// An "unspent" answer is true as of its round. A [Confirmation] of the lookup's [Nonce] shows that it is current.
//
// The invariants:
//
//   - Every hash and signature has its own domain, and every field a fixed width.
//   - Every byte of a proof reaches the root or a signature, or has one valid value.
//   - A verifier returns the answer. It is never told what answer to expect.
//   - Keys that have left the committee prove nothing by themselves.
//   - No root, however it was built, proves two answers for one state.
//
// # Why a proof cannot lie
//
// Assume that SHA-256 has no collisions, that signatures cannot be forged, and that at most
// two members of a committee lie while it sits.
//
// One root gives one answer for a state, even if it was built dishonestly. Take two valid
// proofs for one ID and root. Both follow the ID's bits from the top. At each depth they
// explain the same hash, so they have the same preimage; its first byte says node or
// bucket, so they end at the same depth with the same tags and chain. The tags alone fix
// how many links are opened and which leaves are shown. Unwinding the chain that many times
// gives the same leaf hashes, and so the same shown leaves. No ID may be shown twice, so
// both proofs give the same answer. They are in fact the same bytes.
//
// Under an honest root the answer is true. A leaf with that ID lies in the bucket on its
// path and has its tag, and every position with that tag is shown.
//
// Answers agree between rounds. A certificate has at least three honest votes. Honest
// certifiers vote only for a child of a header that they can trace, whose witness shows
// nothing but signed, new leaves added, and the ballot protocol certifies at most one
// header a round. A binding in one certified root is thus in every later one.
//
// A confirmed "unspent" is current. Five seats lock a round before it is certified. Any
// five seats include an honest one of those, which names that round or a later one from
// then on. Its signature covers the nonce, so it was made after the lookup began.
//
// Nothing moves between contexts. Every signature covers the network ID, votes cover the
// epoch and ballot, and each kind of hash and signature has its own prefix.
package proof
