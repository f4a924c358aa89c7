package setup

import (
	"fmt"
	"os"
	"path/filepath"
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
