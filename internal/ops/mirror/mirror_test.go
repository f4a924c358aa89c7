package mirror

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
)

// world is a network whose committee certifies whatever the test says, and its archive.
type world struct {
	*testing.T
	*chaintest.Chain
	bucket  *buckettest.Memory
	archive *archive.Archive
	leaves  map[proof.Hash]proof.Leaf
	last    uint64 // of the last run
	dir     string
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func newWorld(t *testing.T, name string, imported ...proof.Leaf) *world {
	w := &world{T: t, bucket: new(buckettest.Memory), leaves: map[proof.Hash]proof.Leaf{}, dir: t.TempDir()}
	for _, leaf := range imported {
		w.leaves[leaf.ID] = leaf
	}
	w.Chain = chaintest.New(name, w.roots(), uint64(len(imported)))
	var err error
	w.archive, err = archive.Claim(t.Context(), w.bucket, w.Network.ID)
	w.must(err)
	return w
}

func (w *world) all() []proof.Leaf {
	return slices.SortedFunc(maps.Values(w.leaves), func(a, b proof.Leaf) int { return a.ID.Compare(b.ID) })
}

func (w *world) roots() *proof.Roots { return chaintest.NewTree(proof.Standard, w.all()).Roots() }
func (w *world) round() uint64       { return w.Latest().Header.Round }

func (w *world) sign(source, payload any) spendbatch.Spend {
	spend := proof.SignSpend(w.Network.ID, chaintest.Key("owner"), chaintest.Hash(source), chaintest.Hash(payload))
	return spend[:]
}

func (w *world) fresh(count int) (spends []spendbatch.Spend) {
	for i := range count {
		spends = append(spends, w.sign(fmt.Sprint(w.round(), "-", i), "payload"))
	}
	return spends
}

// bind puts spends in the tree, in place of any leaf that is there, and certifies that.
func (w *world) bind(spends []spendbatch.Spend) (added []proof.Leaf) {
	slices.SortFunc(spends, func(a, b spendbatch.Spend) int { return a.StateID().Compare(b.StateID()) })
	for _, spend := range spends {
		leaf := proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: w.round() + 1}
		w.leaves[leaf.ID], added = leaf, append(added, leaf)
	}
	w.Add(w.roots(), uint64(len(w.leaves)))
	w.archiveRound()
	return added
}

func (w *world) archiveRound() {
	_, err := w.archive.PutRounds(w.Context(), w.Rounds[w.round()-1].Header, w.Rounds[w.round():])
	w.must(err)
}

func (w *world) archiveRun(run archive.Run, spends []spendbatch.Spend) {
	run.First, run.Last, w.last = w.last+1, w.round(), w.round()
	_, err := w.archive.PutRun(w.Context(), run, spends)
	w.must(err)
}

func (w *world) certify(spends ...spendbatch.Spend) {
	w.archiveRun(archive.Run{Leaves: w.bind(spends)}, spends)
}

func (w *world) archiveBases() {
	for subtree := range proof.Subtrees {
		leaves := slices.DeleteFunc(w.all(), func(leaf proof.Leaf) bool { return int(leaf.ID[0]) != subtree })
		_, err := w.archive.PutBase(w.Context(), uint8(subtree), w.round(), func(visit func([]proof.Leaf) error) error { return visit(leaves) })
		w.must(err)
	}
}

// mirror runs the mirror to a round, and returns the round that it reached.
func (w *world) mirror(to, trustTo uint64) (uint64, error) {
	m, err := Open(w.Context(), Options{
		Network: w.Network, Bucket: w.bucket, Dir: w.dir, To: to, TrustTo: trustTo, Patience: time.Millisecond, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return 0, err
	}
	err = errors.Join(m.Run(w.Context()), m.Close())
	if m.Latest() != w.Rounds[m.Latest().Round].Header {
		w.Fatalf("the mirror is at a round that was not certified: %+v", m.Latest())
	}
	return m.Latest().Round, err
}

// fails requires that the mirror stops at a round with an error that says so much, and does so again.
func (w *world) fails(at uint64, want error, words ...string) {
	w.Helper()
	for range 2 {
		reached, err := w.mirror(w.round(), 0)
		unsaid := slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(fmt.Sprint(err), word) })
		if err == nil || want != nil && !errors.Is(err, want) || unsaid || reached != at {
			w.Fatalf("stopped at round %d with %v; want round %d, %v and %q", reached, err, at, want, words)
		}
	}
	if _, err := Export(w.Context(), w.dir, 0, at+1, new(bytes.Buffer)); err == nil {
		w.Fatal("a round that failed can be exported")
	}
}

func (w *world) exports(from, to uint64) {
	w.Helper()
	var out bytes.Buffer
	count, err := Export(w.Context(), w.dir, from, to, &out)
	w.must(err)
	if lines := bytes.Count(out.Bytes(), []byte("\n")); count != uint64(lines) {
		w.Errorf("it counted %d leaves, and wrote %d", count, lines)
	}
	var got []proof.Leaf
	for line := range strings.Lines(out.String()) {
		var row struct {
			StateID proof.Hash `json:"state_id"`
			Payload proof.Hash `json:"payload"`
			Round   uint64     `json:"round"`
		}
		w.must(json.Unmarshal([]byte(line), &row))
		got = append(got, proof.Leaf{ID: row.StateID, Payload: row.Payload, Round: row.Round})
	}
	want := slices.DeleteFunc(w.all(), func(leaf proof.Leaf) bool { return from > 0 && leaf.Round <= from || leaf.Round > to })
	if !slices.Equal(got, want) {
		w.Fatalf("rounds %d to %d export %d leaves, want %d", from, to, len(got), len(want))
	}
}

func TestAMirrorStopsAndCarriesOnAcrossAHandover(t *testing.T) {
	w := newWorld(t, "honest")
	for i := range 40 {
		switch {
		case i == 20:
			w.HandOver(chaintest.NewKeys("second"))
			w.archiveRound()
		case i%3 == 0:
			w.bind(nil)
		default:
			w.certify(w.fresh(30)...)
		}
	}
	for _, to := range []uint64{0, 5, 21, 22, 40, 7, 40} {
		if reached, err := w.mirror(to, 0); err != nil || reached != to {
			t.Fatalf("to round %d: reached %d, %v", to, reached, err)
		}
	}
	w.exports(0, 40)
	w.exports(5, 8)
	w.exports(9, 9)
	if _, err := w.mirror(41, 0); !errors.Is(err, archive.ErrNotYet) || !strings.Contains(err.Error(), "rounds/000000/000/041") {
		t.Errorf("past the archive's end: %v", err)
	}
}

func TestAMirrorCatchesALyingCommittee(t *testing.T) {
	start := func(t *testing.T) (*world, spendbatch.Spend) {
		w := newWorld(t, "lying")
		w.certify(append(w.fresh(20), w.sign("voucher", "first"))...)
		return w, w.sign("voucher", "second")
	}
	t.Run("an unsigned leaf", func(t *testing.T) {
		w, _ := start(t)
		forged := w.sign("another", "thief")
		forged[len(forged)-40] ^= 1
		w.certify(append(w.fresh(2000), forged)...)
		w.fails(1, ErrUnsigned, forged.StateID().String(), "spends/000/000000/000/002-2")
	})
	t.Run("a leaf that is not what was signed", func(t *testing.T) {
		w, _ := start(t)
		leaves := w.bind([]spendbatch.Spend{w.sign("another", "thief")})
		w.archiveRun(archive.Run{Leaves: leaves}, []spendbatch.Spend{w.sign("another", "honest")})
		w.fails(1, ErrUnsigned, leaves[0].ID.String())
	})
	t.Run("a spend past its last round", func(t *testing.T) {
		w, _ := start(t)
		until := func(source string, last uint64) spendbatch.Spend {
			spend := chaintest.Sign(w.Network.ID, chaintest.P256Key("phone"), chaintest.Hash(source), chaintest.Hash("payload"), last)
			return spend.Append(nil)
		}
		w.certify(append(w.fresh(5), until("in time", 2))...)
		w.certify(append(w.fresh(5), until("late", 2))...)
		w.fails(2, ErrUnsigned, "only until round 2")
	})
	t.Run("a rewritten leaf", func(t *testing.T) {
		w, second := start(t)
		w.certify(append(w.fresh(5), second)...)
		w.fails(1, ErrRewritten, second.StateID().String(), "leaves/000/000000/000/002")
	})
	t.Run("a rewrite that the archive hides", func(t *testing.T) {
		w, second := start(t)
		w.leaves[second.StateID()] = proof.Leaf{ID: second.StateID(), Payload: second.Payload(), Round: 1}
		w.certify(w.fresh(5)...)
		w.fails(1, nil, "round 2", "rewritten", "leaves/000/000000/000/002")
	})
	t.Run("a rewrite hidden in a gap", func(t *testing.T) {
		w, second := start(t)
		w.bind(append(w.fresh(5), second))
		w.archiveRun(archive.Run{Gap: true}, nil)
		w.archiveBases()
		w.fails(1, nil, "gap")
		if reached, err := w.mirror(2, 2); reached != 1 || !strings.Contains(fmt.Sprint(err), "rewritten") {
			t.Fatalf("reached round %d: %v", reached, err)
		}
	})
	t.Run("a round of four votes", func(t *testing.T) {
		w, _ := start(t)
		w.Idle()
		w.Rounds[2].Certificate = w.Keys.Sign(w.Latest().Header, 0, 1, 2, 3).Certificate
		w.archiveRound()
		w.fails(1, nil, "rounds/000000/000/002")
	})
}

func TestABadObjectIsNamedAndNotBuiltOn(t *testing.T) {
	fill := func(w *world) *world {
		for range 5 {
			w.certify(w.fresh(10)...)
		}
		return w
	}
	other := fill(newWorld(t, "other"))
	for _, name := range []string{"rounds/000000/000/003", "leaves/000/000000/000/003", "spends/000/000000/000/003-3"} {
		for how, harm := range map[string]struct {
			change func(w *world, object []byte) []byte
			want   error
		}{
			"missing":        {func(*world, []byte) []byte { return nil }, archive.ErrMissing},
			"empty":          {func(*world, []byte) []byte { return []byte{} }, archive.ErrTruncated},
			"truncated":      {func(_ *world, b []byte) []byte { return b[:len(b)-1] }, archive.ErrTruncated},
			"extended":       {func(_ *world, b []byte) []byte { return append(b, 0) }, archive.ErrDamaged},
			"damaged header": {func(_ *world, b []byte) []byte { b[50] ^= 1; return b }, archive.ErrDamaged},
			"damaged body":   {func(_ *world, b []byte) []byte { b[len(b)-9] ^= 1; return b }, archive.ErrDamaged},
			"not ours":       {func(*world, []byte) []byte { return []byte("<html>") }, archive.ErrForeign},
			"other network":  {func(*world, []byte) []byte { return other.read(name) }, archive.ErrForeign},
			"misplaced":      {func(w *world, _ []byte) []byte { return w.read(strings.ReplaceAll(name, "3", "4")) }, archive.ErrForeign},
		} {
			t.Run(name[:6]+" "+how, func(t *testing.T) {
				w := fill(newWorld(t, "harmed"))
				intact := w.read(name)
				harmed := harm.change(w, slices.Clone(intact))
				w.bucket.Tamper(name, func([]byte) []byte { return harmed })
				w.fails(2, harm.want, name)
				w.bucket.Tamper(name, func([]byte) []byte { return intact })
				_, err := w.mirror(5, 0)
				w.must(err)
			})
		}
	}
}

func TestAMirrorDoesNotPassABaseThatARecoveryCouldNotUse(t *testing.T) {
	w := newWorld(t, "based")
	w.certify(w.fresh(100)...)
	w.archiveBases()
	w.certify(w.fresh(10)...)
	leaf := slices.DeleteFunc(w.all(), func(leaf proof.Leaf) bool { return leaf.Round > 1 })[0]
	name := w.bucket.Names(fmt.Sprintf("bases/%03d", leaf.ID[0]))[0]
	refuses := func(what string) {
		if _, err := w.mirror(2, 0); !errors.Is(err, archive.ErrDamaged) || !strings.Contains(err.Error(), name) {
			t.Errorf("with %s in %s: %v", what, name, err)
		}
	}
	w.bucket.Tamper(name, func(b []byte) []byte { b[len(b)-9] ^= 1; return b })
	refuses("a flipped bit")
	leaf.Payload[0] ^= 1
	_, err := w.archive.Replacing().PutBase(t.Context(), leaf.ID[0], 1, func(visit func([]proof.Leaf) error) error { return visit([]proof.Leaf{leaf}) })
	w.must(err)
	refuses("a wrong leaf")
	w.archiveBases()
	_, err = w.mirror(2, 0)
	w.must(err)
}

func (w *world) read(name string) []byte {
	data, err := w.bucket.Read(w.Context(), name, 1<<20)
	w.must(err)
	return data
}

func TestAnImportedGenesisAndAGapComeFromBases(t *testing.T) {
	usual := archive.PartLeaves
	archive.PartLeaves = 2
	t.Cleanup(func() { archive.PartLeaves = usual })
	var imported []proof.Leaf
	for i := range 500 {
		imported = append(imported, proof.Leaf{ID: chaintest.Hash(i), Payload: chaintest.Hash("imported")})
	}
	w := newWorld(t, "imported", imported...)
	w.certify(w.fresh(100)...)
	w.bind(w.fresh(100))
	w.archiveRun(archive.Run{Gap: true}, nil)
	w.archiveBases()
	w.certify(w.fresh(100)...)
	w.certify(w.fresh(100)...)

	part := w.bucket.Names("parts/")[7]
	intact := w.read(part)
	w.bucket.Tamper(part, func([]byte) []byte { return nil })
	if _, err := w.mirror(4, 0); !errors.Is(err, archive.ErrMissing) || !strings.Contains(err.Error(), part) {
		t.Fatalf("with a part missing: %v", err)
	}
	w.bucket.Tamper(part, func([]byte) []byte { return intact })
	w.fails(1, nil, "leaves/000/000000/000/002", "gap")
	if reached, err := w.mirror(4, 3); err != nil || reached != 4 {
		t.Fatalf("reached round %d: %v", reached, err)
	}
	w.exports(0, 4)
}

func TestAnotherNetworksArchiveOrFolderIsRefused(t *testing.T) {
	w, other := newWorld(t, "one"), newWorld(t, "other")
	_, err := w.mirror(0, 0)
	w.must(err)
	other.dir = w.dir
	if _, err := other.mirror(0, 0); err == nil {
		t.Error("used another network's folder")
	}
	w.bucket = other.bucket
	if _, err := w.mirror(0, 0); !errors.Is(err, archive.ErrForeign) {
		t.Errorf("with another network's archive: %v", err)
	}
}
