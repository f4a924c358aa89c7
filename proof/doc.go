// Package proof defines Keelstone's public formats and verifies them: spends,
// the state tree's hashes, round headers, certificates, state proofs,
// confirmations, consistency proofs, proof files and bundles. It imports nothing from the
// servers. docs/formats.md gives every byte layout.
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
package proof
