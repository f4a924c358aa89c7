package inspect_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/ops/inspect"
	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

const (
	rounds   = "data/history/rounds"
	index    = "data/history/rounds.index"
	leaves   = "data/leaves/leaves.data"
	manifest = "data/leaves/leaves.manifest"
)

var check = inspecttest.Check

// run also requires that nothing in the folder changes.
func run(t *testing.T, r *inspecttest.Replica) *inspect.Result {
	t.Helper()
	before := inspecttest.Digest(t, r.Dir)
	result, err := inspect.Folder(t.Context(), r.Folder, func(string, float64) {})
	check(t, err)
	if inspecttest.Digest(t, r.Dir) != before {
		t.Fatal("the check changed the folder")
	}
	return result
}

func wantDamage(t *testing.T, result *inspect.Result, file, problem string) {
	t.Helper()
	if !slices.ContainsFunc(result.Damage, func(d inspect.Damage) bool { return d.File == file && strings.Contains(d.Problem, problem) }) {
		t.Fatalf("want %s: %s, in:\n%v", file, problem, result.Err())
	}
}

func TestGoodFoldersAreIntact(t *testing.T) {
	r := inspecttest.New(t)
	check(t, run(t, r).Err()) // never started
	r.Store(r.Source.Scan)
	torn, err := os.ReadFile(r.Path(rounds))
	check(t, err)
	check(t, os.WriteFile(r.Path(rounds), append(torn, torn[:100]...), 0o600)) // as a kill leaves it
	got := run(t, r)
	check(t, got.Err())
	if got.Latest != r.Chain.Latest().Header || got.Leaves != inspecttest.Leaves || got.Subtrees != 256 || got.TreeRound != inspecttest.Rounds {
		t.Fatalf("found %+v", got)
	}
}

func TestAShareOfAnImportIsCheckedOverItsOwnRange(t *testing.T) {
	right, wrong := inspecttest.New(t), inspecttest.New(t)
	check(t, genesis.WriteShare(right.Path(config.ShareFile), right.Source, 64, 127))
	check(t, run(t, right).Err())
	wrong.Source.Seed++
	check(t, genesis.WriteShare(wrong.Path(config.ShareFile), wrong.Source, 64, 127))
	wantDamage(t, run(t, wrong), config.ShareFile, "subtree 100")
}

func TestDamageIsNamed(t *testing.T) {
	flipAt := func(file string, find func(*inspecttest.Replica) []byte) func(*testing.T, *inspecttest.Replica) {
		return func(t *testing.T, r *inspecttest.Replica) {
			data, err := os.ReadFile(r.Path(file))
			check(t, err)
			inspecttest.Flip(t, r.Path(file), bytes.Index(data, find(r)))
		}
	}
	vote := func(round int) func(*inspecttest.Replica) []byte {
		return func(r *inspecttest.Replica) []byte { return r.Chain.Rounds[round].Certificate.Votes[0].Signature[:] }
	}
	flip := func(file string, offset int) func(*testing.T, *inspecttest.Replica) {
		return func(t *testing.T, r *inspecttest.Replica) { inspecttest.Flip(t, r.Path(file), offset) }
	}
	remove := func(file string) func(*testing.T, *inspecttest.Replica) {
		return func(t *testing.T, r *inspecttest.Replica) { check(t, os.Remove(r.Path(file))) }
	}
	firstLeaf := func(r *inspecttest.Replica) []byte { leaf := r.Source.Leaf(0); return leaf.Payload[:] }
	for name, c := range map[string]struct {
		harm          func(*testing.T, *inspecttest.Replica)
		file, problem string
	}{
		"an old round":      {flipAt(rounds, vote(7)), rounds, "round 7, at byte"},
		"the last round":    {flipAt(rounds, vote(inspecttest.Rounds)), rounds, "nothing after round 299"},
		"a record's length": {flip(rounds, 2), rounds, "round 1, at byte 0"},
		"the index":         {flip(index, 40), index, "page 0"},
		"a leaf":            {flipAt(leaves, firstLeaf), leaves, "subtree 0 "},
		"one manifest copy": {flip(manifest, 12), manifest, "copy 1 of 4"},
		"the key":           {flip("node.key", 80), "node.key", "key"},
		"no history":        {remove(rounds), leaves, "the history lacks its round"},
		"no leaves":         {remove(leaves), leaves, "subtree 0 "},
		"no manifest":       {remove(manifest), leaves, "lacks 256 of the shard's subtrees"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := inspecttest.New(t)
			r.Store(r.Source.Scan)
			c.harm(t, r)
			wantDamage(t, run(t, r), c.file, c.problem)
		})
	}
}

func TestLiesWithGoodChecksumsAreFound(t *testing.T) {
	r := inspecttest.New(t)
	forged := &r.Chain.Rounds[200]
	forged.Certificate = chaintest.NewKeys("first").Sign(forged.Header).Certificate // out of office by then
	r.Store(func(subtree uint8, visit func([]proof.Leaf) error) error {
		return r.Source.Scan(subtree, func(batch []proof.Leaf) error {
			if subtree == 9 {
				batch[0].Payload[0]++
			}
			return visit(batch)
		})
	})
	got := run(t, r)
	wantDamage(t, got, rounds, "the certificate of round 200")
	wantDamage(t, got, leaves, "subtree 9 at round 300: its leaves give the root")
	if len(got.Damage) != 2 || got.Subtrees != 255 {
		t.Fatalf("%d subtrees are good, and:\n%v", got.Subtrees, got.Err())
	}
}
