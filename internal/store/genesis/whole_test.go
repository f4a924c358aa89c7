package genesis

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// refusal returns the line at which a list is refused, or 0 if it is taken.
func refusal(t *testing.T, list string) (line uint64, problem string) {
	t.Helper()
	err := readList(strings.NewReader(expand(list)), &rowParser{add: func(row) error { return nil }})
	if at, ok := errors.AsType[*LineError](err); ok {
		return at.Line, at.Problem
	}
	must(t, err)
	return 0, ""
}

func TestOnlyACommentIsPassedOver(t *testing.T) {
	const list = "ticket,owner,source,payload\n#1,<o>,<s>,<p>\n"
	for _, row := range []string{"#N/A,#N/A,#N/A,#N/A", "#REF!,,,", "#N/A", "#WERT!,#WERT!", "########,########,########,########", "#1003,,,", "#1003", "# 1003,,,", "#a17,,,", "# x,AAEC,AwQF,BgcI", "#a17,AAEC,AwQF,BgcI,",
		"#¡REF!", "#Error", "#値!", "#N/A N/A", "#n/a", "#march"} {
		if line, _ := refusal(t, list+row+"\n"); line != 3 {
			t.Errorf("%q was refused at line %d", row, line)
		}
	}
	for _, comment := range []string{"#", "# March", "## March", "# 2026, week 2", "# March,,,", "#,,,", "########", "#-----"} {
		if _, problem := refusal(t, list+comment+"\n"); problem != "" {
			t.Errorf("%q: %s", comment, problem)
		}
	}
}

func TestAListThatIsCutInARowIsRefused(t *testing.T) {
	const first = "ticket,owner,source,payload,note\n#1,<o>,<s>,<p>,paid\n"
	last := expand("#two,<o>,<t>,<q>,paid in full")
	for cut := 1; cut <= len(last); cut++ {
		if line, _ := refusal(t, first+last[:cut]); line != 3 {
			t.Errorf("a cut after %q was refused at line %d", last[:cut], line)
		}
	}
}

func TestAListThatIsCutWhereItStillReadsIsRefused(t *testing.T) {
	for _, list := range []string{
		"owner,source,payload\n'<o>,'<s>,'<p>\n'",
		"owner,source,payload\n=<o>,=<s>,=<p>\n=",
		"owner,source,payload\n <o>, <s>, <p>\n ",
		"source,payload,owner\n<s>,<p>,<o>\n<t>,<q>,<o>", // it may be the start of a longer P-256 key
	} {
		if line, problem := refusal(t, list); line != 3 || !strings.Contains(problem, "cut short") {
			t.Errorf("%q was refused at line %d: %s", list, line, problem)
		}
	}
}

func TestACompressedListIsCheckedToItsEnd(t *testing.T) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err := w.Write([]byte(expand("owner,source,payload\n<o>,<s>,<p>\n")))
	must(t, errors.Join(err, w.Flush()))
	_, err = w.Write([]byte(expand("<o>,<t>,<q>\n")))
	must(t, errors.Join(err, w.Close()))
	list := filepath.Join(t.TempDir(), "spent.csv.gz")
	for size := range packed.Len() + 1 {
		must(t, os.WriteFile(list, packed.Bytes()[:size], 0o600))
		leaves, err := Import(list, list+".share", ImportOptions{SortLeaves: 10})
		if whole := size == packed.Len(); whole && leaves != 2 || !whole && (err == nil || !strings.Contains(err.Error(), "cut short")) {
			t.Fatalf("%d of %d bytes gave %d leaves and %v", size, packed.Len(), leaves, err)
		}
	}
}

func TestAShiftedRowIsRefusedWhereverItStands(t *testing.T) {
	const header = "owner,amount,issuer,source,payload,note\n"
	for _, c := range []struct{ header, sound, shifted string }{
		{header, "<o>,500,<a>,<s>,<p>,paid\n", "<o>,2,500,<a>,<t>,<q>\n"},
		{header, "<o>,500,<a>,<s>,<p>,\n", "<o>,2,,<a>,<t>,<q>\n"},
		{header, "<o>,500,<a>,<s>,<p>,<b>\n", "<o>,2,500,<a>,<t>,<q>\n"},
		{"owner,amount,source,payload,issuer,note\n", "<o>,500,<s>,<p>,<a>,paid\n", "<o>,<t>,<q>,<a>,paid,twice\n"},
		{"owner,parents,source,payload,memo\n", "<o>,<a>,<s>,<p>,\n", "<o>,<a>,<b>,<t>,<q>\n"},
		{"owner,source,payload,note\n", "<o>,<s>,<p>,paid\n", "<o>,<a>,<t>,<q>\n"},
		{"prev_hash,owner,source,payload,next_hash\n", "<a>,<o>,<s>,<p>,\n", ",<o>,<t>,<q>,<b>\n"},
		{"note,owner,source,payload\n", ",<o>,<s>,<p>\n", "<a>,<o>,<t>,<q>\n"},
	} {
		for _, rows := range []string{c.sound + c.shifted, c.shifted + c.sound, c.sound + c.header + c.shifted} {
			if _, problem := refusal(t, c.header+rows); !strings.Contains(problem, "sideways") {
				t.Errorf("%q: got %q", rows, problem)
			}
		}
	}
	if _, problem := refusal(t, header+"<o>,500,<a>,<s>,<p>,<b>\n<o>,\"2,500\",<a>,<t>,<q>,<b>\n"); problem != "" {
		t.Errorf("extra hashes in every row: %s", problem)
	}
	if _, problem := refusal(t, "owner,source,payload,Parent hash\n<o>,<s>,<p>,\n<o>,<s>,<p>,NULL\n<o>,<s>,<p>,\\N\n<o>,<t>,<q>,<a>\n"); problem != "" {
		t.Errorf("a hash that only some rows have: %s", problem)
	}
}

func TestEveryOwnerIsChecked(t *testing.T) {
	if line, problem := refusal(t, "owner,source,payload\n"+strings.Repeat("<o>,<s>,<p>\n", 5000)+"<t>,<o>,<q>\n"); line != 5002 {
		t.Errorf("got line %d: %s", line, problem)
	}
}

func TestRowsThatAreAllShiftedAlikeAreRefused(t *testing.T) {
	const header = "owner,previous,source,payload,next\n"
	for _, list := range []string{
		header + "<o>,<s>,<p>,<a>,\n<o>,<t>,<q>,<b>,NULL\n",
		header + "<o>,<s>,<p>,<a>,NA\n<o>,<t>,<q>,<b>,None\n",
		header + "<o>,<s>,<p>,<a>,NaN\n<o>,<t>,<q>,<b>,#N/A\n",
		header + "<o>,,<a>,<s>,<p>\n<o>,,<b>,<t>,<q>\n",
		header + "<o>,<s>,<p>,<a>,\nowner,source,payload\n<o>,<t>,<q>\n",
		"owner,source,Parent hash,payload,Next hash\n<o>,<s>,<p>,<a>,\n",
	} {
		if _, problem := refusal(t, list); !strings.Contains(problem, "sideways") {
			t.Errorf("%q: got %q", list, problem)
		}
	}
	for _, list := range []string{
		header + "<o>,<a>,<s>,<p>,<b>\n",
		header + "<o>,,<s>,<p>,\n",
		"owner,previous,source,payload,note\n<o>,<a>,<s>,<p>,\n<o>,<b>,<t>,<q>,paid\n",
		"owner,previous,source,payload,\n<o>,<a>,<s>,<p>,\n",
		"previous,owner,source,payload,note\n<a>,<o>,<s>,<p>,\n", // a shift would have moved the key
	} {
		if _, problem := refusal(t, list); problem != "" {
			t.Errorf("%q: %s", list, problem)
		}
	}
}
