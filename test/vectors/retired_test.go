package vectors

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// retiredCase is a proof file for a verifier that already knows some handovers.
type retiredCase struct {
	verdict
	Handovers []proof.HexBytes `json:"handovers"`
	File      json.RawMessage  `json:"file"`
	// Online says that a client may take the file's checkpoint as a gateway's answer.
	Online bool `json:"online"`
}

func TestRetiredKeys(t *testing.T) {
	run(t, "retired.json", retiredCases(t), func(t *testing.T, v *proof.Verifier, c retiredCase) error {
		if err := learn(v, c.Handovers); err != nil {
			t.Fatal(err)
		}
		file, err := proof.ParseFile(c.File)
		if err != nil {
			return err
		}
		claim, err := v.Claim(file)
		if online := err == nil && v.CheckCurrent(&claim.Checkpoint.Header) == nil; online != c.Online {
			t.Errorf("taken online: %v", online)
		}
		_, err = v.VerifyFile(file, proof.Freshness{MaxAge: proof.AnyAge})
		return err
	})
}

// succession is another history of the same network. Alice spends in round 2,
// rounds 4, 6, 8, 10 and 12 replace seats 0 to 4 in turn, and round 13 is the last.
func succession() (c *chaintest.Chain, handovers []proof.HexBytes) {
	c = chaintest.New("vectors", proof.EmptyRoots(), 0)
	c.Idle()
	c.Add(aliceTree(c.Network.ID).Roots(), 1)
	c.Idle()
	for seat := range 5 {
		next := c.Keys
		next[seat] = chaintest.Key("successor", seat)
		h, _ := c.HandOver(next).Handover()
		handovers = append(handovers, h.Append(nil))
		c.Idle()
	}
	return c, handovers
}

func retiredCases(t *testing.T) []retiredCase {
	c, all := succession()
	first, alice := chaintest.NewKeys("vectors"), aliceLeaf(c.Network.ID)
	v := proof.NewVerifier(c.Network)
	if err := learn(v, all); err != nil {
		t.Fatal(err)
	}
	state := func(checkpoint proof.Checkpoint) *proof.File {
		return v.StateFile(checkpoint, alice.ID, aliceTree(c.Network.ID).Prove(alice.ID), nil)
	}
	round := func(number int) *proof.File { return state(c.Rounds[number].Checkpoint()) }
	withPath := func(f *proof.File, path []proof.Hash) *proof.File {
		with := *f
		with.Handovers, with.HistoryPath = all[:1], path
		return &with
	}
	path := c.Consistency(2, 4).Path

	// Round 2 as five retired keys would have it, with Alice's state bound otherwise.
	tree := chaintest.NewTree(proof.Standard, []proof.Leaf{{ID: alice.ID, Payload: chaintest.Hash("to mallory"), Round: 2}})
	header := c.Rounds[2].Header
	header.Root = tree.Root()
	forged := v.StateFile(first.Sign(header), alice.ID, tree.Prove(alice.ID), nil)
	badVote, badProof, pathAlone := round(2), round(2), round(2)
	badVote.Checkpoint, badProof.Proof, pathAlone.HistoryPath = changed(badVote.Checkpoint, -20), changed(badProof.Proof, 9), path
	span := v.ConsistencyFile(c.Consistency(1, 2))

	everyone := []uint8{0, 1, 2, 3, 4, 5, 6}
	signedBy := func(seats ...uint8) *proof.File { return state(first.Sign(c.Rounds[2].Header, seats...)) }
	spanByAll := c.Consistency(1, 2)
	spanByAll.To = first.Sign(spanByAll.To.Header, everyone...)
	fourth := first // the keys of epoch 3
	for seat := range 3 {
		fourth[seat] = chaintest.Key("successor", seat)
	}

	// A history whose one handover gives every key another seat.
	moved, reversed := chaintest.New("vectors", proof.EmptyRoots(), 0), first
	moved.Idle()
	moved.Add(aliceTree(c.Network.ID).Roots(), 1)
	slices.Reverse(reversed[:])
	reseating, _ := moved.HandOver(reversed).Handover()

	// A history in which seat 0's key retires, and is then seated again.
	back, without := chaintest.New("vectors", proof.EmptyRoots(), 0), first
	back.Idle()
	back.Add(aliceTree(c.Network.ID).Roots(), 1)
	without[0] = chaintest.Key("successor", 0)
	leaving, _ := back.HandOver(without).Handover()
	returning, _ := back.HandOver(first).Handover()

	add := func(v verdict, replaced int, f *proof.File, online bool) retiredCase {
		return retiredCase{v, all[:replaced], f.Encode(), online}
	}
	valid := func(name string) verdict { return verdict{Name: name, Valid: true} }
	refresh := func(name string) verdict { return verdict{Name: name, NeedsRefresh: true} }
	invalid := func(name string) verdict { return verdict{Name: name} }
	return []retiredCase{
		add(valid("the only epoch"), 0, round(2), true),
		add(valid("the newest epoch"), 5, round(13), true),
		add(valid("the handover to the newest epoch"), 5, round(12), true),
		add(valid("an earlier handover"), 5, round(4), false),
		add(valid("the genesis"), 5, v.StateFile(c.Rounds[0].Checkpoint(), alice.ID, chaintest.NewTree(proof.Standard, nil).Prove(alice.ID), nil), false),
		add(refresh("four signers still sit"), 1, round(2), false),
		add(refresh("two signers still sit"), 3, round(2), false),
		add(valid("five signers still sit, and the key that retired did not sign"), 1, signedBy(2, 3, 4, 5, 6), false),
		add(valid("five of six signers still sit"), 1, signedBy(0, 1, 2, 3, 4, 5), false),
		add(valid("five of seven signers still sit"), 2, signedBy(everyone...), false),
		add(refresh("four of seven signers still sit"), 3, signedBy(everyone...), false),
		add(refresh("five of the committee still sit, but only three signed"), 2, round(2), false),
		add(valid("a later finished epoch, five of whose signers still sit"), 5, state(fourth.Sign(c.Rounds[9].Header, everyone...)), false),
		{refresh("a signer left and came back"), []proof.HexBytes{leaving.Append(nil), returning.Append(nil)}, round(2).Encode(), false},
		{valid("the signers still sit, in other seats"), []proof.HexBytes{reseating.Append(nil)}, round(2).Encode(), false},
		add(refresh("no signer still sits"), 5, round(2), false),
		add(refresh("forged by five retired keys"), 5, forged, false),
		add(valid("a history path"), 5, withPath(round(2), path), false),
		add(valid("a history path, whose handover only the file has"), 0, withPath(round(2), path), false),
		add(invalid("forged, with the true round's history path"), 5, withPath(forged, path), false),
		add(invalid("another round's history path, though six signers still sit"), 1, withPath(signedBy(everyone...), c.Consistency(3, 4).Path), false),
		add(invalid("a short history path"), 5, withPath(round(2), path[:1]), false),
		add(invalid("a history path to a later handover"), 5, withPath(round(2), c.Consistency(2, 12).Path), false),
		add(invalid("a history path without its handover"), 0, pathAlone, true),
		add(invalid("retired signers, and a bad vote"), 5, badVote, false),
		add(invalid("retired signers, and a bad state proof"), 5, badProof, false),
		add(valid("consistency, while five signers still sit"), 2, v.ConsistencyFile(spanByAll), false),
		add(refresh("consistency, once two signers still sit"), 3, span, false),
		add(valid("consistency, with a history path"), 5, withPath(span, path), false),
		add(valid("consistency, from a retired epoch to the newest"), 5, v.ConsistencyFile(c.Consistency(2, 13)), true),
	}
}

type networkCase struct {
	verdict
	File json.RawMessage `json:"file"`
}

func TestNetworks(t *testing.T) {
	run(t, "networks.json", networkCases(t), func(_ *testing.T, _ *proof.Verifier, c networkCase) error {
		_, err := proof.ParseNetwork(c.File)
		return err
	})
}

// unusableKeys are keys that no private key gives. They get no seat, but a file that lists one opens.
var unusableKeys = []struct {
	name string
	key  proof.PublicKey
}{
	{"a key that is not on the curve", proof.PublicKey{2}},
	{"the identity as a key", proof.PublicKey{1}},
	{"a key of order 2", fieldElement(0xec)},
	{"a key whose y is not reduced", fieldElement(0xf0)}, // p + 3; y = 3 is a point of large order
}

// fieldElement returns the encoding of 2^255 - 256 + low.
func fieldElement(low byte) proof.PublicKey {
	key := proof.PublicKey(bytes.Repeat([]byte{0xff}, 32))
	key[0], key[31] = low, 0x7f
	return key
}

func networkCases(t *testing.T) []networkCase {
	network := *world().Network
	handover, _ := world().Rounds[4].Handover()
	// with returns the file with these two lists of keys, whatever their length.
	with := func(committee, next []proof.PublicKey) json.RawMessage {
		var fields map[string]any
		if err := json.Unmarshal(network.Encode(), &fields); err != nil {
			t.Fatal(err)
		}
		fields["committee"] = committee
		if next != nil {
			header := handover.Header
			if len(next) >= proof.CommitteeSize {
				header.NextCommittee = proof.Committee(next).Hash()
			}
			fields["handovers"] = []any{map[string]any{"checkpoint": chaintest.NewKeys("vectors").Sign(header), "next": next}}
		}
		file, err := json.Marshal(fields)
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	first, second := network.Committee[:], handover.Next[:]
	spare := chaintest.NewKeys("strangers").Committee()
	cases := []networkCase{
		{verdict{Name: "seven keys, and a handover", Valid: true}, with(first, second)},
		{verdict{Name: "an empty seat"}, with(append(first[:6:6], proof.PublicKey{}), nil)},
		{verdict{Name: "a key in two seats"}, with(append(first[:6:6], first[0]), nil)},
		{verdict{Name: "six keys"}, with(first[:6], nil)},
		{verdict{Name: "eight keys"}, with(slices.Concat(first, spare[:1]), nil)},
		{verdict{Name: "a handover to six keys"}, with(first, second[:6])},
		{verdict{Name: "a handover to eight keys"}, with(first, slices.Concat(second, spare[:1]))},
	}
	for _, bad := range unusableKeys {
		cases = append(cases,
			networkCase{verdict{Name: bad.name, Valid: true}, with(append(first[:6:6], bad.key), second)},
			networkCase{verdict{Name: "a handover to " + bad.name, Valid: true}, with(first, append(second[:6:6], bad.key))})
	}
	return cases
}
