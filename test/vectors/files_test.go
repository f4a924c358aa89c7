package vectors

import (
	"bytes"
	"encoding/json"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

type fileCase struct {
	verdict
	File  json.RawMessage `json:"file"`
	State answer          `json:"state,omitzero"`
	Span  span            `json:"consistency,omitzero"`
}

func TestFiles(t *testing.T) {
	run(t, "files.json", fileCases(t), func(t *testing.T, v *proof.Verifier, c fileCase) error {
		file, err := proof.ParseFile(c.File)
		if err != nil {
			return err
		}
		finding, err := v.VerifyFile(file, proof.Freshness{MaxAge: proof.AnyAge})
		switch {
		case err != nil || !c.Valid:
		case finding.Kind == proof.KindState:
			c.State.check(t, finding.Answer)
		case spanOf(finding.From, finding.Checkpoint.Header) != c.Span:
			t.Errorf("the finding is %+v", finding)
		}
		return err
	})
}

func fileCases(t *testing.T) []fileCase {
	network, rounds := world().Network.ID, world().Rounds
	v := proof.NewVerifier(world().Network)
	if err := learn(v, handovers()); err != nil {
		t.Fatal(err)
	}
	alice, spend := aliceLeaf(network), aliceSpend(network)
	rival := proof.SignSpend(network, chaintest.Key("alice"), spend.Source(), chaintest.Hash("to carol"))
	unrelated := proof.SignSpend(network, chaintest.Key("bob"), spend.Source(), spend.Payload())
	state := func(round int, id proof.Hash, spend *proof.Spend) *proof.File {
		return v.StateFile(rounds[round].Checkpoint(), id, aliceTree(network).Prove(id), spend)
	}
	valid := func(name string, f *proof.File, want answer) fileCase {
		return fileCase{verdict: verdict{Name: name, Valid: true}, File: f.Encode(), State: want}
	}
	invalid := func(name string, change func(*proof.File)) fileCase {
		f := state(5, alice.ID, new(spend))
		change(f)
		return fileCase{verdict: verdict{Name: name}, File: f.Encode()}
	}
	consistency := v.ConsistencyFile(world().Consistency(1, 13))
	return []fileCase{
		valid("certified", state(2, alice.ID, &spend), spent(alice)),
		valid("a conflict", state(3, alice.ID, &rival), spent(alice)),
		valid("a lookup in the second epoch", state(5, alice.ID, nil), spent(alice)),
		valid("unspent", state(3, unrelated.StateID(), nil), unspent),
		{verdict: verdict{Name: "consistency", Valid: true}, File: consistency.Encode(), Span: spanOf(rounds[1].Header, rounds[13].Header)},
		invalid("unknown version", func(f *proof.File) { f.Version++ }),
		invalid("unknown kind", func(f *proof.File) { f.Kind = "receipt" }),
		invalid("no state ID", func(f *proof.File) { f.StateID = nil }),
		invalid("no handovers", func(f *proof.File) { f.Handovers = nil }),
		invalid("a repeated handover with a forged vote", func(f *proof.File) {
			forged, _ := proof.ParseHandover(f.Handovers[0])
			forged.Votes[0].Signature[0]++
			f.Handovers = append(f.Handovers, forged.Append(nil))
		}),
		invalid("another round's checkpoint", func(f *proof.File) { f.Checkpoint = rounds[1].Checkpoint().Append(nil) }),
		invalid("a spend of another state", func(f *proof.File) { f.Spend = &unrelated }),
		invalid("a forged spend", func(f *proof.File) { f.Spend[proof.SpendPayloadOffset]++ }),
		invalid("consistency, with a state ID", func(f *proof.File) { *f = *consistency; f.StateID = &alice.ID }),
		{verdict: verdict{Name: "a key in upper case"}, File: bytes.Replace(state(2, alice.ID, nil).Encode(), []byte("state_id"), []byte("STATE_ID"), 1)},
	}
}
