package promises

// The checker ties every round to the newest, so it never has to judge one that
// comes alone. The rules for that are written out here from docs/reference/formats.md, as
// a third reading of the vectors.

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

var errNeedsRefresh = errors.New("fewer than five of its signers still sit")

// trusted is the offline rule, for a checkpoint that has passed verify.
func (e *epochs) trusted(p checkpoint, historyPath []Hash) error {
	finished := int(p.Epoch) < len(e.ends)
	switch {
	case len(historyPath) > 0 && (!finished || p.Round >= e.ends[p.Epoch].Round):
		return errors.New("its history path leads to no handover")
	case len(historyPath) > 0:
		return verifyPath(&p.header, &e.ends[p.Epoch], historyPath)
	case !finished || p.Round == 0 || p.header == e.ends[p.Epoch]:
		return nil
	}
	sitting := 0
	for vote := range slices.Chunk(p.votes, voteSize) {
		stayed := true
		for _, later := range e.committees[p.Epoch:] {
			stayed = stayed && slices.Contains(later, e.committees[p.Epoch][vote[0]])
		}
		if stayed {
			sitting++
		}
	}
	if sitting < 5 {
		return errNeedsRefresh
	}
	return nil
}

// current is the online rule, for a checkpoint that has passed verify.
func (e *epochs) current(p checkpoint) bool {
	return int(p.Epoch) == len(e.ends) || p.header == e.ends[len(e.ends)-1]
}

type proofFile struct {
	Kind        string
	Handovers   []hexBytes
	HistoryPath []Hash `json:"history_path"`
	StateID     Hash   `json:"state_id"`
	Checkpoint  hexBytes
	Proof       hexBytes
}

// claim checks all of a file but whether its signers have retired.
func (e *epochs) claim(f proofFile) (checkpoint, error) {
	for _, handover := range f.Handovers {
		if err := e.learn(handover); err != nil {
			return checkpoint{}, err
		}
	}
	if f.Kind == "consistency" {
		_, to, err := e.verifyConsistency(f.Proof)
		return to, err
	}
	p, errParse := parseCheckpoint(f.Checkpoint)
	_, errState := verifyState(p.Root, p.Round, f.StateID, f.Proof)
	return p, errors.Join(errParse, e.verify(p), errState)
}

func TestTheVectorsOfRetiredKeys(t *testing.T) {
	network, err := LoadNetwork("../vectors/network.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range readVectors[struct {
		Name          string
		Valid, Online bool
		NeedsRefresh  bool `json:"needs_refresh"`
		Handovers     []hexBytes
		File          proofFile
	}](t, "retired") {
		e := newEpochs(network)
		v.File.Handovers = slices.Concat(v.Handovers, v.File.Handovers)
		p, err := e.claim(v.File)
		online := err == nil && e.current(p)
		if err == nil {
			err = e.trusted(p, v.File.HistoryPath)
		}
		if (err == nil) != v.Valid || errors.Is(err, errNeedsRefresh) != v.NeedsRefresh || online != v.Online {
			t.Errorf("%s: online %v, offline %v", v.Name, online, err)
		}
	}
}

// The checker takes handovers from gateways, so of these it reads only the keys.
func TestTheVectorsOfNetworkFiles(t *testing.T) {
	for _, v := range readVectors[struct {
		Name  string
		Valid bool
		File  json.RawMessage
	}](t, "networks") {
		var file struct{ Handovers []struct{ Next []Hash } }
		path := filepath.Join(t.TempDir(), "network.json")
		if err := errors.Join(json.Unmarshal(v.File, &file), os.WriteFile(path, v.File, 0o644)); err != nil {
			t.Fatal(err)
		}
		_, err := LoadNetwork(path)
		for _, handover := range file.Handovers {
			err = errors.Join(err, checkCommittee(handover.Next))
		}
		if (err == nil) != v.Valid {
			t.Errorf("%s: %v", v.Name, err)
		}
	}
}
