package gate

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// The TypeScript SDK plays the same vectors, as reader and as phone, so either can scan the other.
func TestBothHalvesOfAScanMatchTheVectors(t *testing.T) {
	var vectors struct {
		Network, Source proof.Hash
		Seed            proof.HexBytes `json:"private_seed"`
		Cases           []struct {
			Name, Gate      string
			Valid           bool
			Step            int
			Request, Answer proof.HexBytes
			Spend           proof.SignedSpend
		}
	}
	text, err := os.ReadFile("../../test/vectors/scans.json")
	if err == nil {
		err = json.Unmarshal(text, &vectors)
	}
	if err != nil || len(vectors.Cases) == 0 {
		t.Fatal(err)
	}
	ticket := Ticket{vectors.Network, ed25519.NewKeyFromSeed(vectors.Seed), vectors.Source}
	for _, c := range vectors.Cases {
		answer, err := ticket.Answer(c.Request)
		gate, gateErr := GateOf(c.Request)
		if (err == nil) != c.Valid || (gateErr == nil) != c.Valid || gate != c.Gate || !bytes.Equal(answer, c.Answer) {
			t.Errorf("%s: the phone answers %q with %x: %v", c.Name, gate, answer, err)
		}
		if !c.Valid {
			continue
		}
		var asked []byte
		phone := Phone{Owner: c.Spend.Owner, Ask: func(request []byte) ([]byte, error) {
			asked = request
			return c.Answer, nil
		}}
		spend, err := phone.sign(vectors.Network, c.Step, c.Spend.Source, c.Spend.Payload)
		if err != nil || spend != c.Spend || !bytes.Equal(asked, c.Request) {
			t.Errorf("%s: the reader asks %x, and gets %+v: %v", c.Name, asked, spend, err)
		}
	}
}

func TestAReaderCannotHaveATransferSigned(t *testing.T) {
	ticket := Ticket{chaintest.Hash("network"), chaintest.Key("holder"), chaintest.Hash("seat 12")}
	owner, _ := proof.NewOwner(ticket.Key.Public())
	phone := Phone{owner, ticket.Source, ticket.Answer}
	scan := proof.Hash([]byte("sixteen letters!receipts12345678"))
	if _, err := phone.sign(ticket.Network, 0, ticket.Source, scan); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		step            int
		source, payload proof.Hash
	}{
		"a transfer's payload":        {0, ticket.Source, chaintest.Hash("to the reader")},
		"a name without the tag":      {0, ticket.Source, proof.Hash([]byte("sixteen letters!transfer12345678"))},
		"another ticket":              {0, chaintest.Hash("seat 13"), scan},
		"another ticket as a receipt": {1, chaintest.Hash("seat 13"), scan},
		"a step that wraps round":     {lastStep + 1, ticket.Source, scan},
	} {
		if _, err := phone.sign(ticket.Network, c.step, c.source, c.payload); err == nil {
			t.Errorf("the phone signs %s", name)
		}
	}
	phone.Ask = func([]byte) ([]byte, error) { return []byte{1}, nil }
	if _, err := phone.sign(ticket.Network, 0, ticket.Source, scan); err == nil {
		t.Error("a short answer passes")
	}
}
