package genesis

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// importText imports a list, and checks that only the share is left behind.
func importText(t *testing.T, list string, options ImportOptions) ([]proof.Leaf, error) {
	t.Helper()
	in, dir := filepath.Join(t.TempDir(), "list"), t.TempDir()
	must(t, os.WriteFile(in, []byte(list), 0o600))
	n, importErr := Import(in, filepath.Join(dir, "share"), options)
	left, err := os.ReadDir(dir)
	must(t, err)
	if len(left) > 1 || (len(left) == 1) != (importErr == nil) {
		t.Fatalf("left %v after the error %v", left, importErr)
	}
	if importErr != nil {
		return nil, importErr
	}
	share, err := OpenShare(filepath.Join(dir, "share"))
	must(t, err)
	defer share.Close()
	leaves := collect(t, share, 0, 255)
	if uint64(len(leaves)) != n || share.Leaves() != n {
		t.Fatalf("counted %d leaves, and stored %d", n, len(leaves))
	}
	return leaves, nil
}

func TestACancelledImportLeavesNothing(t *testing.T) {
	for _, name := range []string{"header", "JSON Lines"} {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := importText(t, expand(goodLists[name]), ImportOptions{TrustStateIDs: true, Context: ctx, Progress: func(int64, int64) { cancel() }})
		cancel()
		if !errors.Is(err, context.Canceled) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAListLargerThanMemory(t *testing.T) {
	// Most leaves are in one subtree, and many under one prefix, to span blocks.
	want := collect(t, Generated{Leaves: 20_000}, 0, 255)
	for i := range 15_000 {
		want[i].ID[0] = 9
		if i%2 == 0 {
			want[i].ID[1] = 9
		}
	}
	slices.SortFunc(want, func(a, b proof.Leaf) int { return compareIDs(&a, &b) })
	var list strings.Builder
	list.WriteString("state_id,payload\r\n")
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(len(want) + 1000) {
		fmt.Fprintf(&list, "%v,%v\r\n", want[i%len(want)].ID, want[i%len(want)].Payload)
	}
	var read, total int64
	options := ImportOptions{TrustStateIDs: true, SortLeaves: 700, Progress: func(r, t int64) { read, total = r, t }}
	if got, err := importText(t, list.String(), options); err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d leaves and %v", len(got), err)
	}
	if read != total || total != int64(list.Len()) {
		t.Errorf("progress ended at %d of %d", read, total)
	}
	fmt.Fprintf(&list, "%v,%v\n", want[5].ID, want[6].Payload)
	var at *LineError
	if _, err := importText(t, list.String(), options); !errors.As(err, &at) || at.Line != 21_002 {
		t.Fatalf("a conflict on the last line gave %v", err)
	}
}

func shareBytes(t testing.TB, g Generated, first, last uint8) []byte {
	path := filepath.Join(t.TempDir(), "share")
	must(t, WriteShare(path, g, first, last))
	contents, err := os.ReadFile(path)
	must(t, err)
	return contents
}

func readShare(contents []byte) (*Share, error) {
	s := &Share{file: bytes.NewReader(contents)}
	err := s.readHeader()
	for i := int(s.first); i <= int(s.last) && err == nil; i++ {
		err = s.Scan(uint8(i), func([]proof.Leaf) error { return nil })
	}
	return s, err
}

func TestAShareHoldsItsRangeAndNoticesAnyDamage(t *testing.T) {
	g := Generated{Leaves: 1000}
	contents := shareBytes(t, g, 64, 71)
	share, err := readShare(contents)
	must(t, err)
	if !slices.Equal(collect(t, share, 64, 71), collect(t, g, 64, 71)) || share.Scan(72, nil) == nil {
		t.Fatal("the share does not hold exactly its range")
	}
	for i := range contents {
		contents[i] ^= 1 << (i % 8)
		_, flipped := readShare(contents)
		contents[i] ^= 1 << (i % 8)
		if _, cut := readShare(contents[:i]); !errors.Is(flipped, disk.ErrCorrupt) || !errors.Is(cut, disk.ErrCorrupt) {
			t.Fatalf("at byte %d, a flip gave %v and a cut gave %v", i, flipped, cut)
		}
	}
}

func TestAShareWithSoundChecksumsMustStillBeInOrder(t *testing.T) {
	header, rest, err := disk.ReadRecord(shareBytes(t, Generated{Leaves: 5000}, 3, 3))
	must(t, err)
	for name, spoil := range map[string]func(pairs []byte){
		"a leaf twice":           func(pairs []byte) { copy(pairs[pairSize:], pairs[:pairSize]) },
		"another subtree's leaf": func(pairs []byte) { pairs[0]-- },
	} {
		block := slices.Clone(rest[disk.RecordHeader:])
		spoil(block[blockPrefix:])
		if _, err := readShare(disk.AppendRecord(disk.AppendRecord(nil, header), block)); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// The fuzzer changes the records' payloads, so that it gets past the checksums.
func FuzzShare(f *testing.F) {
	header, rest, err := disk.ReadRecord(shareBytes(f, Generated{Leaves: 1000}, 3, 3))
	must(f, err)
	f.Add(header, rest[disk.RecordHeader:])
	f.Fuzz(func(t *testing.T, header, block []byte) {
		if share, err := readShare(disk.AppendRecord(disk.AppendRecord(nil, header), block)); err == nil {
			collect(t, share, int(share.first), int(share.last))
		}
	})
}
