package vectors

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

type confirmationCase struct {
	verdict
	Error        string           `json:"error,omitzero"`
	Handovers    []proof.HexBytes `json:"handovers,omitzero"`
	Checkpoint   proof.HexBytes   `json:"checkpoint"`
	Nonce        proof.Nonce      `json:"nonce"`
	NoncePath    proof.HexBytes   `json:"nonce_path"`
	Confirmation proof.HexBytes   `json:"confirmation"`
}

const (
	stale        = "stale"
	unknownEpoch = "unknown_epoch"
)

func TestConfirmations(t *testing.T) {
	run(t, "confirmations.json", confirmationCases(), func(t *testing.T, v *proof.Verifier, c confirmationCase) error {
		if err := learn(v, c.Handovers); err != nil {
			t.Fatal(err)
		}
		err := verifyConfirmation(v, must(v.VerifyVotes(must(proof.ParseCheckpoint(c.Checkpoint)))), c)
		if errors.Is(err, proof.ErrStale) != (c.Error == stale) || errors.Is(err, proof.ErrUnknownEpoch) != (c.Error == unknownEpoch) {
			t.Errorf("want the error %q, and the verifier says: %v", c.Error, err)
		}
		return err
	})
}

func verifyConfirmation(v *proof.Verifier, round *proof.Certified, c confirmationCase) error {
	parsed, err := proof.ParseConfirmation(c.Confirmation)
	if err != nil {
		return err
	}
	confirmed, err := v.VerifyConfirmation(parsed)
	if err != nil {
		return err
	}
	return confirmed.Covers(round, c.Nonce, c.NoncePath)
}

func confirmationCases() []confirmationCase {
	rounds, first, second := world().Rounds, chaintest.NewKeys("vectors"), world().Keys
	network, known := world().Network.ID, handovers()[0]
	nonces := make([]proof.Nonce, 5)
	for i := range nonces {
		hash := chaintest.Hash("nonce", i)
		nonces[i] = proof.Nonce(hash[:])
	}
	tree := proof.NewNonceTree(nonces)
	root := tree.Root()

	// shown pairs a confirmation with a round's checkpoint, for the third nonce.
	shown := func(name string, round int, c proof.Confirmation, h ...proof.HexBytes) confirmationCase {
		return confirmationCase{verdict{Name: name}, "", h, rounds[round].Checkpoint().Append(nil), nonces[2], tree.Path(2), c.Append(nil)}
	}
	valid := func(c confirmationCase) confirmationCase { c.Valid = true; return c }
	failing := func(why string, c confirmationCase) confirmationCase { c.Error = why; return c }
	good := first.Confirm(rounds[2].Header, root)
	edited := func(name string, change func(*confirmationCase)) confirmationCase {
		c := shown(name, 2, good)
		change(&c)
		return c
	}
	// named has these seats of the first committee name these rounds.
	named := func(seats [proof.Quorum]uint8, named ...uint64) proof.Confirmation {
		c := proof.Confirmation{Root: root}
		for i, seat := range seats {
			c.Statements[i] = first.Statement(network, 0, root, seat, named[i%len(named)])
		}
		return c
	}
	// deep gives the nonce a path of this many hashes, and has the seats sign where it leads.
	deep := func(name string, depth byte) confirmationCase {
		return edited(name, func(c *confirmationCase) {
			sibling, top := chaintest.Hash("sibling"), hashOf(proof.NonceLeafTag, c.Nonce[:])
			c.NoncePath = append([]byte{depth}, bytes.Repeat(sibling[:], int(depth))...)
			for range depth {
				pair := [][]byte{top[:], sibling[:]}
				slices.SortFunc(pair, bytes.Compare)
				top = hashOf(proof.NonceNodeTag, pair...)
			}
			c.Confirmation = first.Confirm(rounds[2].Header, top).Append(nil)
		})
	}
	lowest := [...]uint8{0, 1, 2, 3, 4}
	foreign := rounds[2].Header
	foreign.Network[0]++
	lowered, mixed, eighth := named(lowest, 2, 2, 3), good, named([...]uint8{0, 1, 2, 3, 6}, 2)
	lowered.Statements[2].Round = 2
	mixed.Statements[4] = first.Statement(network, 0, chaintest.Hash("an earlier poll"), 4, 2)
	eighth.Statements[4].Signer++
	relabelled := first.Confirm(rounds[2].Header, root)
	relabelled.Epoch = 1
	encoded := good.Append(nil)

	return []confirmationCase{
		valid(shown("five seats name the proof's round", 2, good)),
		valid(shown("some seats lag", 2, named([...]uint8{0, 2, 3, 5, 6}, 2, 1, 0))),
		valid(shown("the proof is later than every seat's round", 3, good)),
		valid(shown("the genesis", 0, first.Confirm(rounds[0].Header, root))),
		valid(edited("the odd last nonce", func(c *confirmationCase) { c.Nonce, c.NoncePath = nonces[4], tree.Path(4) })),
		valid(deep("a nonce alone", 0)),
		valid(deep("a path of 32 hashes", 32)),
		valid(shown("the next epoch", 5, second.Confirm(rounds[5].Header, root), known)),
		valid(shown("a handover, confirmed by the committee that it names", 4, second.Confirm(rounds[4].Header, root), known)),

		failing(stale, shown("one seat names a later round", 2, named(lowest, 2, 2, 3, 2, 2))),
		failing(stale, shown("one seat names the highest round there is", 2, named(lowest, 2, 2, 2, 2, 1<<64-1))),
		failing(stale, shown("a handover, confirmed by the committee that it ends", 4, named(lowest, 4))),
		failing(stale, shown("the same, with the handover known", 4, named(lowest, 4), known)),
		failing(stale, shown("the retired committee confirms its old round", 2, good, known)),
		failing(stale, shown("the retired committee confirms its successor's round", 5, named(lowest, 4), known)),
		failing(stale, shown("the new committee, with a proof from before its handover", 3, second.Confirm(rounds[4].Header, root), known)),
		failing(unknownEpoch, shown("the next epoch, without its handover", 4, second.Confirm(rounds[4].Header, root))),

		shown("the next epoch, signed by the retired committee", 5, first.Confirm(rounds[5].Header, root), known),
		shown("another epoch than was signed", 5, relabelled, known),
		shown("another committee", 2, chaintest.NewKeys("strangers").Confirm(rounds[2].Header, root)),
		shown("another network, with the same keys", 2, first.Confirm(foreign, root)),
		shown("a lower round than was signed", 2, lowered),
		shown("a statement from another poll", 2, mixed),
		shown("one certifier twice", 2, named([...]uint8{0, 1, 2, 3, 3}, 2)),
		shown("seats out of order", 2, named([...]uint8{1, 0, 2, 3, 4}, 2)),
		shown("an eighth seat", 2, eighth),
		shown("the confirmation of another poll", 2, first.Confirm(rounds[2].Header, chaintest.Hash("an earlier poll"))),
		edited("another nonce", func(c *confirmationCase) { c.Nonce[15]++ }),
		edited("a nonce of zeros", func(c *confirmationCase) {
			c.Nonce, c.NoncePath = proof.Nonce{}, []byte{0}
			c.Confirmation = first.Confirm(rounds[2].Header, must(c.Nonce.Root(c.NoncePath))).Append(nil)
		}),
		edited("another nonce's path", func(c *confirmationCase) { c.NoncePath = tree.Path(3) }),
		edited("no path", func(c *confirmationCase) { c.NoncePath = nil }),
		edited("a path that is cut short", func(c *confirmationCase) { c.NoncePath = c.NoncePath[:len(c.NoncePath)-1] }),
		edited("a path with a byte left over", func(c *confirmationCase) { c.NoncePath = longer(c.NoncePath) }),
		deep("a path of 33 hashes", 33),
		edited("no confirmation", func(c *confirmationCase) { c.Confirmation = nil }),
		edited("unknown version", func(c *confirmationCase) { c.Confirmation = changed(encoded, 0) }),
		edited("four statements", func(c *confirmationCase) { c.Confirmation = encoded[:len(encoded)-73] }),
		edited("a byte left over", func(c *confirmationCase) { c.Confirmation = longer(encoded) }),
	}
}

func hashOf(tag byte, parts ...[]byte) proof.Hash {
	return sha256.Sum256(append([]byte{tag}, slices.Concat(parts...)...))
}
