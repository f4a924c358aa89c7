package genesis

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/proof"
)

var two = []proof.Leaf{Generated{Leaves: 2}.Leaf(0), Generated{Leaves: 2}.Leaf(1)}

// expand writes the two leaves' IDs for <a> and <b>, and payloads for <p> and <q>.
var expand = strings.NewReplacer(
	"<a>", two[0].ID.String(), "<p>", two[0].Payload.String(), "<A>", strings.ToUpper(two[0].ID.String()),
	"<b>", two[1].ID.String(), "<q>", two[1].Payload.String(), "<short>", two[0].ID.String()[1:],
).Replace

var quiet = slog.New(slog.DiscardHandler)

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
	options.Log = cmp.Or(options.Log, quiet)
	n, importErr := Import(in, filepath.Join(dir, "share"), options)
	left, err := os.ReadDir(dir)
	if must(t, err); len(left) > 1 || (len(left) == 1) != (importErr == nil) {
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

var goodLists = map[string]string{
	"bare":           "<a>,<p>\n<b>,<q>",
	"header":         "state_id,payload\n<b>,<q>\n<a>,<p>\n",
	"BOM and CRLF":   "\ufeffState ID,Payload Hash\r\n<a>,<p>\r\n<b>,<q>\r\n",
	"CR":             "<a>,<p>\r<b>,<q>\r",
	"semicolons":     "sep=;\nstate_id;amount;payload\n<a>;1,50;<p>\n<b>;2,00;<q>\n",
	"tabs":           "note\tstateId\tpayload\n\t<a>\t<p>\nx, y\t<b>\t<q>\n",
	"pipes":          " state_id | payload\n \\x<a> | \\x<p>\n \\x<b> | \\x<q>\n",
	"spaces":         "<a>  <p>\n<b> <q>\n",
	"other order":    "payload,id,source,STATE-ID\n<p>,1,<q>,<a>\n<q>,2,<p>,<b>\n",
	"numbered":       "1,<a>,<p>,\n2,<b>,<q>,\n",
	"titles":         "Spent state and payload list,,\nNetwork,<q>,\n,,\nstate,payload,\n<a>,<p>,\n,,\n  \n<b>,<q>,\n",
	"title only":     "Spent vouchers\n\n<a>,<p>\n# March\n<b>,<q>\n",
	"quotes":         "\"state_id\",\"payload\",note\n\"<a>\", \"<p>\",\"two\nlines\"\n'<b>,=\"<q>\",5\" nail\n",
	"spellings":      " 0x<A> ,\u00a00X<p>\n<b>,<q>\n",
	"repeats":        "<a>,<p>\n<b>,<q>\n0x<A>,<p>\n",
	"joined files":   "state_id,payload\n<a>,<p>\n\ufeffpayload,state_id\n<q>,<b>\n",
	"JSON Lines":     "{\"state_id\":\"<a>\",\"payload\":\"<p>\"}\r\n\r\n{\"id\":7,\"x\":{\"payload\":1},\"Payload\":\"0x<q>\",\"stateId\":\"<b>\"}",
	"JSON array":     "[\n {\n  \"state_id\": \"<a>\",\n  \"payload\": \"<p>\"\n },\n {\"state_id\": \"<b>\", \"payload\": \"<q>\"}\n]\n",
	"bracketed name": "[export]\n<a>,<p>\n<b>,<q>\n",
}

func TestListsAsPeopleSaveThem(t *testing.T) {
	for name, list := range goodLists {
		utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expand(list))
		must(t, err)
		for _, text := range []string{expand(list), utf16} {
			if got, err := importText(t, text, ImportOptions{}); err != nil || !slices.Equal(got, two) {
				t.Errorf("%s: got %d leaves and %v", name, len(got), err)
			}
		}
	}
}

var badLists = []struct {
	list string
	line uint64
	says string
}{
	{"<a>,<p>\n<b>,<q>\n\n<a>,<q>\n", 4, "on line 1"},
	{"state_id,payload\r\n\r\n<short>,<p>\r\n", 3, "63 characters"},
	{"<short>,<p>\n<b>,<q>\n", 1, "64 hex digits"},
	{"<a>\n<b>,<q>\n", 1, "64 hex digits"},
	{"<a>,<p>\n<b>\n", 2, "payload is missing"},
	{"<a>,<p>\n#<b>,<q>\n", 2, "state_id must be"},
	{"<a>,<p>\nTotal,1\n", 2, "state_id must be"},
	{"<a>,<p>\n1.23457E+63,<q>\n", 2, "spreadsheet"},
	{"tx,voucher\n<p>,<a>\n", 1, "header"},
	{"<a>,<p>,<q>\n", 1, "3 hashes"},
	{"state_id,payload,payload\n<a>,<p>,<q>\n", 1, "twice"},
	{"state_id,payload,note\n<a>,<p>,\"oops\n<b>,<q>,x\n", 2, "quote"},
	{"<a>,<p>,\"two\nlines\"\n<b>,zz\n", 3, "payload must be"},
	{"<a>,<p>\n<b>,<q>,\"" + strings.Repeat("x\n", maxRowBytes), 2, "bytes long"},
	{"{\"state_id\":\"<a>\",\"payload\":\"<p>\"}\n\n{\"state_id\":\"<a>\",\"payload\":\"<q>\"}\n", 3, "on line 1"},
	{"{\"state_id\":\"<a>\",\"payload\":\"<p>\"}\n\nnonsense\n", 3, "not valid JSON"},
	{"{\"state_id\":\"<a>\",\"payload\":\"<p>\"}\n{\"state_id\":\"<b>\",\"pay", 2, "cut short"},
	{"{\"state_id\":\"<a>\",\n{\"state_id\":\"<b>\",\"payload\":\"<q>\"}\n", 1, "not valid JSON"},
	{"[{\"state_id\":\"<a>\",\"payload\":\"<p>\"},\n{\"state_id\":\"<b>\"}]", 2, "payload is missing"},
	{"[{\"state_id\":\"<a>\",\"payload\":\"<p>\"}", 1, "cut short"},
	{"{\"state_id\":\"<a>\",\"payload\":\"<p>\",\"payload\":\"<q>\"}", 1, "twice"},
	{"{\"state_id\":12,\"payload\":\"<p>\"}", 1, "must be a string"},
	{"// export\n{\"state_id\":\"<a>\",\"payload\":\"<p>\"}", 1, "not valid JSON"},
	{"", 0, "no spent states"},
	{"state_id,payload\n", 0, "no spent states"},
	{"PK\x03\x04\x00\x00", 0, "not text"},
}

func TestFaultsNameTheirLine(t *testing.T) {
	for _, c := range badLists {
		_, err := importText(t, expand(c.list), ImportOptions{})
		at := &LineError{}
		errors.As(err, &at)
		if err == nil || at.Line != c.line || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%.70q: got %v, want line %d and %q", c.list, err, c.line, c.says)
		}
	}
}

func TestOnlyAGuessedColumnOrderIsWarnedOf(t *testing.T) {
	for name, warns := range map[string]bool{"bare": true, "header": false, "JSON Lines": false} {
		var log strings.Builder
		_, err := importText(t, expand(goodLists[name]), ImportOptions{Log: slog.New(slog.NewTextHandler(&log, nil))})
		if must(t, err); strings.Contains(log.String(), expand("state_id=<a>")) != warns {
			t.Errorf("%s: logged %q", name, log.String())
		}
	}
}

func TestACancelledImportLeavesNothing(t *testing.T) {
	for _, name := range []string{"header", "JSON Lines"} {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := importText(t, expand(goodLists[name]), ImportOptions{Context: ctx, Progress: func(int64, int64) { cancel() }})
		if cancel(); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAListLargerThanMemory(t *testing.T) {
	// Most leaves are in one subtree, and many under one prefix, to span blocks.
	want := collect(t, Generated{Leaves: 20_000}, 0, 255)
	for i := range 15_000 {
		if want[i].ID[0] = 9; i%2 == 0 {
			want[i].ID[1] = 9
		}
	}
	slices.SortFunc(want, func(a, b proof.Leaf) int { return compareIDs(&a, &b) })
	var list strings.Builder
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(len(want) + 1000) {
		fmt.Fprintf(&list, "%v,%v\r\n", want[i%len(want)].ID, want[i%len(want)].Payload)
	}
	var read, total int64
	options := ImportOptions{SortLeaves: 700, Progress: func(r, t int64) { read, total = r, t }}
	if got, err := importText(t, list.String(), options); err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d leaves and %v", len(got), err)
	}
	if read != total || total != int64(list.Len()) {
		t.Errorf("progress ended at %d of %d", read, total)
	}
	fmt.Fprintf(&list, "%v,%v\n", want[5].ID, want[6].Payload)
	var at *LineError
	if _, err := importText(t, list.String(), options); !errors.As(err, &at) || at.Line != 21_001 {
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

func FuzzList(f *testing.F) {
	for _, list := range goodLists {
		f.Add(expand(list))
	}
	f.Fuzz(func(t *testing.T, list string) {
		plain := strings.ToLower(strings.ReplaceAll(list, "\x00", ""))
		_ = readList(strings.NewReader(list), quiet, func(r row) error {
			// JSON may spell a digit as an escape.
			if !strings.Contains(plain, `\u`) && (!strings.Contains(plain, r.id.String()) || !strings.Contains(plain, r.payload.String())) || r.line == 0 {
				t.Fatalf("invented the row %v", r)
			}
			return nil
		})
	})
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
