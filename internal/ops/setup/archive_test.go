package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func TestAnImportedListIsInTheArchiveBeforeAnyNodeRuns(t *testing.T) {
	list := []byte("state_id,payload\n")
	for i := range uint64(1000) {
		leaf := genesis.Generated{Leaves: 1000}.Leaf(i)
		list = fmt.Appendf(list, "%s,%s\n", leaf.ID, leaf.Payload)
	}
	o := options(t)
	o.Import, o.TrustStateIDs, o.Archive = filepath.Join(t.TempDir(), "spent.csv"), true, t.TempDir()
	o.Expect = expectGenerated(genesis.Generated{Leaves: 1000})
	if err := os.WriteFile(o.Import, list, 0o644); err != nil {
		t.Fatal(err)
	}
	operator, _ := made(t, o)
	a, err := ClaimArchive(t.Context(), o.Archive, operator.Network.ID)
	if err != nil {
		t.Fatal(err)
	}
	source, err := a.Source(t.Context(), archive.Want{Round: operator.Genesis, Last: 255, Shape: proof.Standard, Scratch: disk.NewMem()})
	if err == nil {
		err = source.Check(func(uint8) func([]proof.Leaf) error { return func([]proof.Leaf) error { return nil } })
	}
	if err != nil {
		t.Error(err)
	}
}

func TestAnInitThatIsInterruptedWhileItArchivesCanBeRunAgain(t *testing.T) {
	o := options(t)
	o.Import, o.TrustStateIDs, o.Archive = filepath.Join(t.TempDir(), "spent.csv"), true, filepath.Join(o.Dir, "archive")
	o.Expect = expectGenerated(genesis.Generated{Leaves: 1})
	leaf := genesis.Generated{Leaves: 1}.Leaf(0)
	if err := os.WriteFile(o.Import, fmt.Appendf(nil, "state_id,payload\n%s,%s\n", leaf.ID, leaf.Payload), 0o644); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	o.Progress = func(step string, _ float64) {
		if step == "archiving the list" {
			interrupt()
		}
	}
	if _, err := Init(ctx, o); !errors.Is(err, context.Canceled) {
		t.Fatal("it was not interrupted:", err)
	}
	if _, err := ClaimArchive(t.Context(), o.Archive, proof.Hash{1}); err != nil {
		t.Error("the next attempt's network cannot have the place:", err)
	}
}

func TestInitRefusesAnArchiveThatARosterCannotName(t *testing.T) {
	o := options(t)
	o.Archive = filepath.Join(t.TempDir(), "caf\xe9")
	if _, err := Init(t.Context(), o); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Error(err)
	}
}

func expectGenerated(g genesis.Generated) genesis.Expectation {
	return genesis.Expectation{States: g.Leaves, Spend: genesis.Sample{ID: g.Leaf(0).ID, Payload: g.Leaf(0).Payload}}
}
