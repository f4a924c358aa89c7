package vectors

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

type stateCase struct {
	verdict
	Root    proof.Hash     `json:"root"`
	Round   uint64         `json:"root_round"`
	StateID proof.Hash     `json:"state_id"`
	Proof   proof.HexBytes `json:"proof"`
	Answer  answer         `json:"answer,omitzero"`
}

type answer struct {
	Outcome string     `json:"outcome"`
	Payload proof.Hash `json:"payload,omitzero"`
	Round   *uint64    `json:"round,omitzero"`
}

var unspent = answer{Outcome: "unspent"}

func spent(leaf proof.Leaf) answer { return answer{"spent", leaf.Payload, &leaf.Round} }

func (want answer) check(t *testing.T, got proof.Answer) {
	if got.Spent != (want.Outcome == "spent") || got.Payload != want.Payload || got.Spent && got.Round != *want.Round {
		t.Errorf("the answer is %+v", got)
	}
}

func TestStates(t *testing.T) {
	cases := slices.Concat(honestCases(), alteredCases(), dishonestCases())
	run(t, "states.json", cases, func(t *testing.T, _ *proof.Verifier, c stateCase) error {
		got, err := proof.VerifyState(proof.Standard, c.Root, c.Round, c.StateID, c.Proof)
		if err == nil && c.Valid {
			c.Answer.check(t, got)
		}
		return err
	})
}

const rootRound = 9

// leaf returns a leaf in subtree 0x40, whose capacity is 48. IDs sort by n.
func leaf(n byte, tag uint16, round uint64) proof.Leaf {
	id := chaintest.Hash("id", n)
	id[0], id[1], id[30], id[31] = 0x40, n, byte(tag>>8), byte(tag)
	return proof.Leaf{ID: id, Payload: chaintest.Hash("payload", n, round), Round: round}
}

// bucket is in chain order. Two of its leaves share a tag.
var bucket = []proof.Leaf{leaf(9, 0xa1, 0), leaf(3, 0xb2, 2), leaf(4, 0xc3, 2), leaf(1, 0xb2, 5), leaf(2, 0xd4, rootRound)}

func honest(name string, leaves []proof.Leaf, id proof.Hash, want answer) stateCase {
	tree := chaintest.NewTree(proof.Standard, leaves)
	return stateCase{verdict{Name: name, Valid: true}, tree.Root(), rootRound, id, tree.Prove(id), want}
}

func crowd(n int) (leaves []proof.Leaf) {
	for i := range n {
		leaves = append(leaves, leaf(byte(i), uint16(i), 1))
	}
	return leaves
}

func honestCases() []stateCase {
	widest := crowd(proof.MaxCapacity)
	for i := range widest {
		widest[i].ID[0] = 0x43
	}
	return []stateCase{
		honest("unspent in an empty tree", nil, bucket[0].ID, unspent),
		honest("unspent, no tag matches", bucket, leaf(7, 0xee, 0).ID, unspent),
		honest("unspent, two tags match", bucket, leaf(7, 0xb2, 0).ID, unspent),
		honest("spent in the genesis, first in its bucket", bucket, bucket[0].ID, spent(bucket[0])),
		honest("spent in the root's round, last in its bucket", bucket, bucket[4].ID, spent(bucket[4])),
		honest("spent, before a leaf with its tag", bucket, bucket[1].ID, spent(bucket[1])),
		honest("spent, after a leaf with its tag", bucket, bucket[3].ID, spent(bucket[3])),
		honest("spent in a full bucket", crowd(48), crowd(48)[45].ID, spent(crowd(48)[45])),
		honest("spent in a full bucket of the largest size", widest, widest[80].ID, spent(widest[80])),
		honest("spent below a split", crowd(49), crowd(49)[40].ID, spent(crowd(49)[40])),
		honest("unspent in an empty bucket below a split", crowd(49), leaf(200, 7, 0).ID, unspent),
	}
}

// alteredCases are false proofs under an honest root.
func alteredCases() (cases []stateCase) {
	good := honest("", bucket, bucket[3].ID, answer{})
	add := func(name string, p []byte) {
		c := good
		c.verdict, c.Proof = verdict{Name: name}, p
		cases = append(cases, c)
	}
	const tagsAt = 2 + proof.TopDepth*proof.HashSize + 1
	head := good.Proof[:tagsAt+len(bucket)*proof.TagSize]
	chain := func(n int) []byte { h := chaintest.ChainOf(bucket[:n]); return h[:] }
	hidden := func(i int) []byte { h := proof.LeafHash(bucket[i]); return h[:] }
	shown := func(i int) []byte { return bucket[i].Append(nil) }

	add("empty", []byte{})
	add("unknown version", changed(good.Proof, 0))
	add("another depth", changed(good.Proof, 1))
	add("another sibling", changed(good.Proof, 40))
	add("another tag", changed(good.Proof, tagsAt))
	add("another payload", changed(good.Proof, -proof.HashSize-9))
	add("cut short", good.Proof[:len(good.Proof)-1])
	add("a byte left over", longer(good.Proof))
	add("no opening, though a tag matches", slices.Concat(head, chain(5)))
	add("the opening starts at the second match", slices.Concat(head, chain(3), shown(3), hidden(4)))
	add("the opening starts early", slices.Concat(head, hidden(0), shown(1), hidden(2), shown(3), hidden(4)))
	add("a matching leaf is hidden", slices.Concat(head, chain(1), shown(1), hidden(2), hidden(3), hidden(4)))
	add("another state's proof", honest("", bucket, bucket[4].ID, answer{}).Proof)
	return cases
}

// dishonestCases do lead to their roots, but no set of leaves has such a root.
func dishonestCases() []stateCase {
	target := leaf(5, 0xb2, 3)
	forge := func(name string, depth int, tags []byte, leaves ...proof.Leaf) stateCase {
		if tags == nil {
			tags = chaintest.Tags(proof.Standard, leaves)
		}
		siblings, root := make([]proof.Hash, depth), proof.BucketHash(tags, chaintest.ChainOf(leaves))
		for d := depth - 1; d >= 0; d-- {
			pair := [2]proof.Hash{}
			pair[target.ID.Bit(d)] = root
			root = proof.NodeHash(pair[0], pair[1])
		}
		p := proof.AppendStateProof(nil, proof.Standard, target.ID, siblings, tags, proof.Hash{}, leaves)
		return stateCase{verdict{Name: name}, root, rootRound, target.ID, p, answer{}}
	}
	control := forge("a made-up root that breaks no rule", 15, nil, leaf(4, 0xb2, 3), target)
	control.Valid, control.Answer = true, spent(target)
	return []stateCase{
		control,
		forge("one state ID twice", 8, nil, target, leaf(5, 0xb2, 4)),
		forge("one state ID twice, apart", 8, nil, target, leaf(6, 0xb2, 3), leaf(5, 0xb2, 4)),
		forge("another state's ID twice", 8, nil, leaf(6, 0xb2, 1), target, leaf(6, 0xb2, 4)),
		forge("rounds out of order", 8, nil, target, leaf(6, 0xb2, 2)),
		forge("IDs out of order within a round", 8, nil, target, leaf(4, 0xb2, 3)),
		forge("a leaf from after the root's round", 8, nil, leaf(5, 0xb2, rootRound+1)),
		forge("a shown leaf has another tag", 8, []byte{0, 0xb2}, leaf(6, 0xb3, 3)),
		forge("a shown leaf is off the path by the last bit", 16, nil, leaf(4, 0xb2, 3), target),
		forge("a bucket above depth eight", 7, nil, target),
		forge("a bucket over its capacity", 8, nil, crowd(49)...),
	}
}
