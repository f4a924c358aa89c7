// Package vectors holds the test vectors that every verifier must pass.
// docs/reference/formats.md describes the files. Each case is valid or not by the way
// that it was built, never by asking the verifier.
//
//	go test ./test/vectors -update
//
// writes them again, which only a new format version should need.
package vectors

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"testing"

	"keelstone.example/keelstone/proof"
)

var update = flag.Bool("update", false, "rewrite the vector files")

type verdict struct {
	Name  string `json:"name"`
	Valid bool   `json:"valid"`
	// NeedsRefresh marks a case that is not valid, and must not be called false either.
	NeedsRefresh bool `json:"needs_refresh,omitzero"`
}

func (v verdict) verdictOf() verdict { return v }

// golden checks that a file is what this code writes, and returns its contents.
func golden(t *testing.T, name string, want []byte) []byte {
	if *update {
		if err := os.WriteFile(name, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	got, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(got, want) {
		t.Errorf("%s differs from what this code writes: a format has changed", name)
	}
	return got
}

// run verifies the cases in a file, each with a new verifier.
func run[C interface{ verdictOf() verdict }](t *testing.T, name string, built []C, verify func(*testing.T, *proof.Verifier, C) error) {
	encoded, err := json.MarshalIndent(built, "", " ")
	if err != nil {
		t.Fatal(err)
	}
	var cases []C
	if err := json.Unmarshal(golden(t, name, append(encoded, '\n')), &cases); err != nil {
		t.Fatal(err)
	}
	network, err := proof.ParseNetwork(golden(t, "network.json", world().Network.Encode()))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		t.Run(c.verdictOf().Name, func(t *testing.T) {
			want := c.verdictOf()
			err := verify(t, proof.NewVerifier(network), c)
			if (err == nil) != want.Valid || errors.Is(err, proof.ErrNeedsRefresh) != want.NeedsRefresh {
				t.Errorf("want %+v, and the verifier says: %v", want, err)
			}
		})
	}
}

func learn(v *proof.Verifier, handovers []proof.HexBytes) error {
	for _, packed := range handovers {
		h, err := proof.ParseHandover(packed)
		if err == nil {
			err = v.Learn(h)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// changed returns a copy of b with one added to the byte at i, counted from the end if negative.
func changed(b []byte, i int) []byte {
	b = bytes.Clone(b)
	b[(i+len(b))%len(b)]++
	return b
}

func longer(b []byte) []byte { return append(bytes.Clone(b), 0) }
