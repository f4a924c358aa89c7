package promises

import (
	"encoding/json"
	"os"
	"testing"
)

type vector struct {
	Name       string
	Valid      bool
	Spend      hexBytes
	Root       Hash
	RootRound  uint64 `json:"root_round"`
	StateID    Hash   `json:"state_id"`
	Proof      hexBytes
	Checkpoint hexBytes
	Handovers  []hexBytes
	Header     header
	Answer     struct {
		Outcome         string
		Payload         Hash
		Round, From, To uint64
	}
}

func readVectors[V any](t *testing.T, file string) (vectors []V) {
	data, err := os.ReadFile("../vectors/" + file + ".json")
	if err == nil {
		err = json.Unmarshal(data, &vectors)
	}
	if err != nil || len(vectors) == 0 {
		t.Fatalf("%s: %d cases, %v", file, len(vectors), err)
	}
	return vectors
}

// TestTheVerifierAgreesWithThePublishedVectors also shows that docs/reference/formats.md is enough to write one from.
func TestTheVerifierAgreesWithThePublishedVectors(t *testing.T) {
	network, err := LoadNetwork("../vectors/network.json")
	if err != nil {
		t.Fatal(err)
	}
	verifySpend := func(v vector, _ *epochs) (bool, bool) {
		valid := hasSpendSize(v.Spend) && spend(v.Spend).valid(network.ID)
		return valid, valid && spend(v.Spend).stateID() == v.StateID
	}
	// Each returns whether the case verifies, and whether to its expected answer.
	for file, verify := range map[string]func(v vector, e *epochs) (valid, expected bool){
		"spends":    verifySpend,
		"spends_v2": verifySpend,
		"states": func(v vector, _ *epochs) (bool, bool) {
			l, err := verifyState(v.Root, v.RootRound, v.StateID, v.Proof)
			if l == nil {
				return err == nil, v.Answer.Outcome == unspent
			}
			return true, v.Answer.Outcome == spent && *l == leaf{v.StateID, v.Answer.Payload, v.Answer.Round}
		},
		"checkpoints": func(v vector, e *epochs) (bool, bool) {
			p, err := parseCheckpoint(v.Checkpoint)
			return err == nil && e.verify(p) == nil, p.header == v.Header
		},
		"consistency": func(v vector, e *epochs) (bool, bool) {
			from, to, err := e.verifyConsistency(v.Proof)
			return err == nil, from.Round == v.Answer.From && to.Round == v.Answer.To
		},
	} {
		for _, v := range readVectors[vector](t, file) {
			e, learned := newEpochs(network), true
			for _, handover := range v.Handovers {
				learned = learned && e.learn(handover) == nil
			}
			if valid, expected := verify(v, e); (learned && valid) != v.Valid || v.Valid && !expected {
				t.Errorf("%s, %s: valid %v, expected answer %v", file, v.Name, learned && valid, expected)
			}
		}
	}
}
