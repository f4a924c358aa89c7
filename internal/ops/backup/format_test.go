package backup

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// sample returns a small backup with one file, and where each record starts.
func sample(name string) (backup []byte, starts []int) {
	var out bytes.Buffer
	w := newWriter(&out, Manifest{Node: "gateway-0"})
	for i, body := range []string{name, "first", "other"} {
		starts = append(starts, out.Len())
		w.put("FDD"[i], []byte(body))
	}
	starts = append(starts, out.Len())
	_ = w.finish() // a buffer takes anything
	return out.Bytes(), starts
}

func TestEveryCutAndEveryFlippedBitIsRefused(t *testing.T) {
	good, _ := sample("data/file")
	if m, err := Verify(bytes.NewReader(good)); err != nil || m.Node != "gateway-0" {
		t.Fatal(m, err)
	}
	for n := range good {
		if _, err := Verify(bytes.NewReader(good[:n])); !errors.Is(err, ErrCutShort) {
			t.Errorf("cut to %d bytes: %v", n, err)
		}
	}
	for bit := range 8 * len(good) {
		bad := slices.Clone(good)
		bad[bit/8] ^= 1 << (bit % 8)
		if _, err := Verify(bytes.NewReader(bad)); err == nil {
			t.Errorf("bit %d flipped, and it verifies", bit)
		}
	}
}

func TestWholeRecordsCannotBeMoved(t *testing.T) {
	b, at := sample("data/file")
	newer := slices.Clone(b)
	newer[len(magic)]++
	for want, bad := range map[string][][]byte{
		"missing, repeated or out of order": {
			slices.Concat(b[:at[1]], b[at[2]:]),
			slices.Concat(b[:at[2]], b[at[1]:]),
			slices.Concat(b[:at[1]], b[at[2]:at[3]], b[at[1]:at[2]], b[at[3]:]),
		},
		"more follows its end":   {slices.Concat(b, b)},
		"format version 2":       {newer},
		"not a Keelstone backup": {[]byte("{}")},
	} {
		for _, file := range bad {
			if _, err := Verify(bytes.NewReader(file)); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("want %q, got %v", want, err)
			}
		}
	}
}

func TestOnlyANodesFilesAreUnpacked(t *testing.T) {
	for _, name := range []string{"../escape", "data/../../escape", "/data/x", "data/", "pid", "log", "", "data/a\x00"} {
		b, _ := sample(name)
		files := disk.NewMem()
		r, err := newReader(bytes.NewReader(b))
		if err == nil {
			err = unpack(t.Context(), r, files)
		}
		if !errors.Is(err, ErrDamaged) || len(files.Files()) > 0 {
			t.Errorf("%q: %v, and wrote %v", name, err, files.Files())
		}
	}
}

func TestSubtreesAreUnpackedOnlyInOrder(t *testing.T) {
	for second, want := range map[string]error{"\x01\x01": nil, "\x00\x01": ErrDamaged, "\x01\x02": ErrDamaged} {
		var b bytes.Buffer
		w := newWriter(&b, Manifest{})
		w.put(kindSubtree, []byte("\x00\x01"))
		w.put(kindSubtree, []byte(second))
		_ = w.finish() // a buffer takes anything
		r, err := newReader(&b)
		if err == nil {
			err = unpack(t.Context(), r, disk.NewMem())
		}
		if !errors.Is(err, want) {
			t.Errorf("subtree 0 of two, and then %q: %v", second, err)
		}
	}
}

// FuzzUnpack tries raw bytes, and also records whose checksums are made good.
func FuzzUnpack(f *testing.F) {
	good, _ := sample("data/file")
	f.Add(good)
	f.Add([]byte("Fconfig.json\nD{}\nS\x00\x01\nD" + strings.Repeat("\x00", 72) + "\nS\x01\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var framed bytes.Buffer
		w := newWriter(&framed, Manifest{})
		for line := range bytes.SplitSeq(data, []byte("\n")) {
			if len(line) > 0 {
				w.put(line[0], line[1:])
			}
		}
		_ = w.finish() // a buffer takes anything
		for _, b := range [][]byte{data, framed.Bytes()} {
			files := disk.NewMem()
			r, err := newReader(bytes.NewReader(b))
			if err != nil || unpack(t.Context(), r, files) != nil {
				continue
			}
			if _, err := Verify(bytes.NewReader(b)); err != nil {
				t.Fatalf("unpacked, although %v", err)
			}
			if i := slices.IndexFunc(files.Files(), func(name string) bool { return !allowed(name) }); i >= 0 {
				t.Fatalf("wrote %q", files.Files()[i])
			}
		}
	})
}
