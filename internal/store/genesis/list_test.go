package genesis

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"

	"keelstone.example/keelstone/proof"
)

var (
	owner   = proof.PublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey))
	sources = [2]proof.Hash{{1}, {2}}
	two     = []proof.Leaf{
		{ID: proof.StateID(owner, sources[0]), Payload: proof.Hash{0xaa}},
		{ID: proof.StateID(owner, sources[1]), Payload: proof.Hash{0xbb}},
	}
)

// expand writes out two states of the owner <o>: their sources for <s> and <t>,
// their IDs for <a> and <b>, and their payloads for <p> and <q>.
var expand = strings.NewReplacer(
	"<o>", owner.String(), "<s>", sources[0].String(), "<t>", sources[1].String(),
	"<a>", two[0].ID.String(), "<p>", two[0].Payload.String(), "<A>", strings.ToUpper(two[0].ID.String()),
	"<b>", two[1].ID.String(), "<q>", two[1].Payload.String(), "<short>", two[0].ID.String()[1:],
).Replace

const header = "state_id,payload\n"

var goodLists = map[string]string{
	"header":                header + "<b>,<q>\n<a>,<p>",
	"BOM and CRLF":          "\ufeffState ID,Payload Hash\r\n<a>,<p>\r\n<b>,<q>\r\n",
	"CR":                    "state_id,payload\r<a>,<p>\r<b>,<q>\r",
	"semicolons":            "sep=;\nstate_id;amount;payload\n<a>;1,50;<p>\n<b>;2,00;<q>\n",
	"tabs":                  "note\tstateId\tpayload\n\t<a>\t<p>\nx, y\t<b>\t<q>\n",
	"pipes":                 " state_id | payload\n \\x<a> | \\x<p>\n \\x<b> | \\x<q>\n",
	"spaces":                "List of state_id and payload\nstate_id payload\n<a>  <p> \n  \n<b> <q>\n",
	"other order":           "payload,id,source,STATE-ID\n<p>,1,web,<a>\n<q>,2,<p>,<b>\n",
	"numbered":              "#,state_id,payload,\n#1,<a>,<p>,\n#,state_id,payload,\n#2,<b>,<q>,\n",
	"titles":                "Spent state and payload list,,\nNetwork,<q>,\n,,\nstate_id,payload,\n<a>,<p>,\n,,\n  \n<b>,<q>,\n",
	"title with a quote":    "\"Spent vouchers\n\nstate_id,payload,note\n<a>,<p>,\n# March, week 2\n<b>,<q>,\"x\"\n",
	"quotes":                "\"till\nname\",\"state_id\",payload\n\"two\nlines\",\"<a>\", \"<p>\"\n\"5\"\" nail\",'<b>,\"=\"\"<q>\"\"\"\n",
	"other bytes in a note": "state_id,payload,note\n<a>,<p>,caf\xe9\n<b>,<q>,\x00\n",
	"spellings":             header + " 0x<A> ,\u00a00X<p>\n<b>,<q>\n",
	"repeats":               header + "<a>,<p>\n<b>,<q>\n0x<A>,<p>\n",
	"joined files":          header + "<a>,<p>\n\ufeffpayload,note,state_id\n<q>,,<b>\n",
	"owner and source":      "Source,Owner Key,payload\n<s>,<o>,<p>\n<t>,<o>,<q>\n",
	"all four":              "owner,source,state_id,payload\n<o>,<s>,<a>,<p>\n<o>,<t>,<b>,<q>\n",
	"bracketed name":        "[export]\n" + header + "<a>,<p>\n<b>,<q>\n",
	"JSON Lines":            `{"state_id":"<a>","payload":"<p>"}` + "\r\n\r\n" + `{"id":1e999,"x":{"payload":1},"Payload":"0x<q>","stateId":"<b>"}`,
	"JSON array":            "[\n {\n" + `"state_id": "<a>",` + "\n" + `"payload": "<p>"}, {"owner": "<o>", "source": "<t>", "payload": "<q>"}]`,
}

func TestListsAsPeopleSaveThem(t *testing.T) {
	want := slices.SortedFunc(slices.Values(two), func(a, b proof.Leaf) int { return a.ID.Compare(b.ID) })
	for name, list := range goodLists {
		utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expand(list))
		must(t, err)
		for _, text := range []string{expand(list), utf16} {
			if got, err := importText(t, text, ImportOptions{TrustStateIDs: true}); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s: got %d leaves and %v", name, len(got), err)
			}
		}
	}
}

func TestAStateIDThatNothingChecksIsRefusedByDefault(t *testing.T) {
	for list, line := range map[string]uint64{
		header + "<s>,<p>\n":                                              2,
		"source,state_id,payload\n<s>,<s>,<p>\n":                          2,
		"owner,state_id,payload\n<o>,<s>,<p>\n":                           2,
		"owner,source,payload\n<o>,<s>,<p>\n" + header + "<t>,<q>\n":      4,
		`{"owner":"<o>","source":"<t>","payload":"<q>"}` + "\n" + jsonRow: 2,
	} {
		_, err := importText(t, expand(list), ImportOptions{})
		if at, ok := errors.AsType[*LineError](err); !ok || at.Line != line || !strings.Contains(at.Problem, "--trust-state-ids") {
			t.Errorf("%q: got %v, want a refusal of line %d", list, err, line)
		}
	}
}

func TestOwnersOfBothSchemesGiveTheirStateIDs(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), nil)
	must(t, err)
	phone, err := proof.NewOwner(key.Public())
	must(t, err)
	got, err := importText(t, expand("owner,source,payload\n<o>,<s>,<p>\n0x"+phone.String()+",<t>,<q>\n"), ImportOptions{})
	if want := (proof.Leaf{ID: phone.StateID(sources[1]), Payload: two[1].Payload}); err != nil || !slices.Contains(got, two[0]) || !slices.Contains(got, want) {
		t.Errorf("got %v and %v", got, err)
	}
	for _, bad := range []string{"04" + phone.String()[2:], "02" + strings.Repeat("f", 64), ""} {
		if _, err := importText(t, expand("owner,source,payload\n"+bad+",<t>,<q>\n"), ImportOptions{}); err == nil || !strings.Contains(err.Error(), "line 2: owner") {
			t.Errorf("the owner %q gave %v", bad, err)
		}
	}
}

const jsonRow = `{"state_id":"<a>","payload":"<p>"}`

var badLists = map[string]struct {
	list string
	line uint64
	says string
}{
	"two payloads":         {header + "<a>,<p>\n<b>,<q>\n\n<a>,<q>\n", 5, "on line 2"},
	"short hash":           {"Title\r\n\r\nstate_id,payload\r\n\r\n<short>,<p>\r\n", 5, "63 characters"},
	"empty cell":           {header + "<a>,\n", 2, "payload is missing"},
	"row as a comment":     {header + "<a>,<p>\n#<b>,<q>\n", 3, "state_id must be"},
	"totals":               {header + "<a>,<p>\nTotal,1\n", 3, "state_id must be"},
	"hash as a number":     {header + "1.23457E+63,<q>\n", 2, "spreadsheet"},
	"after a cell's lines": {"state_id,payload,note\n<a>,<p>,\"two\nlines\"\n<b>,zz,\n", 4, "payload must be"},

	"no header":            {"<p>,<a>\n<q>,<b>\n", 1, "no header"},
	"row above header":     {"Title\nwest,<a>,<p>\n" + header + "<b>,<q>\n", 2, "no header"},
	"cut row above header": {"0x<a>,\n" + header + "<b>,<q>\n", 1, "no header"},
	"row in a title":       {"\"Title,<a>,<p>\nend\"\n" + header + "<b>,<q>\n", 1, "no header"},
	"state_hash":           {"state_hash,payload\n<s>,<p>\n", 2, "not a state ID"},
	"spent_state":          {"spent_state,payload\n<s>,<p>\n", 2, "not a state ID"},
	"state":                {"state,payload\n<s>,<p>\n", 2, "not a state ID"},
	"id":                   {"id,payload\n<s>,<p>\n", 2, "not a state ID"},
	"source with no owner": {"source,payload\n<s>,<p>\n", 2, "not a state ID"},
	"column twice":         {"state_id,payload,payload\n<a>,<p>,<q>\n", 1, "twice"},
	"two names":            {"Title\nstate_id,payload,payload_hash\n<a>,<p>,<q>\n", 2, "twice"},
	"header as a comment":  {header + "<a>,<p>\n# payload,state_id\n<q>,<b>\n", 3, "new header"},
	"IDs disagree":         {"owner,source,state_id,payload\n<o>,<s>,<s>,<p>\n", 2, "give " + two[0].ID.String()},
	"owner is no key":      {"owner,source,payload\n<t>,<o>,<q>\n", 2, "public key"},

	"wider row":         {"sum,shop,state_id,payload\n1,000,<s>,<a>,<p>\n", 2, "this row has 5"},
	"wider by a blank":  {"sum,shop,state_id,payload,note\n1,000,<s>,<a>,<p>,\n", 2, "this row has 6"},
	"narrower row":      {"note,state_id,payload,shop\n<a>,<p>,<s>\n", 2, "this row has 3"},
	"open quote":        {"note,state_id,payload\n\"x,<a>,<p>\n\"y, z\",<b>,<q>\n", 2, "quote"},
	"open to the end":   {"state_id,payload,note\n<a>,<p>,\"oops\n<b>,<q>,x\n", 2, "quote"},
	"two stray quotes":  {"state_id,note,payload\n<a>,\"x,<p>\n<b>,5\",<q>\n", 2, "swallows"},
	"backslashed quote": {"note,state_id,payload\n\"x\\\"\",<a>,<p>\n\"y\\\" z\",<b>,<q>\n", 2, "quote"},
	"bare quote":        {"state_id,payload,note\n<a>,<p>,5\" nail\n", 2, "quote"},
	"endless cell":      {header + "<a>,<p>\n<b>,\"" + strings.Repeat("x\n", maxRowBytes), 3, "bytes long"},

	"JSON two payloads":   {jsonRow + "\n\n" + `{"state_id":"<a>","payload":"<q>"}`, 3, "on line 1"},
	"JSON then text":      {jsonRow + "\n\nnonsense\n", 3, "not valid JSON"},
	"text then JSON":      {"// export\n" + jsonRow, 1, "not valid JSON"},
	"JSON cut in a row":   {jsonRow + "\n" + `{"state_id":"<b>","pay`, 2, "cut short"},
	"JSON cut after one":  {"[" + jsonRow, 1, "cut short"},
	"JSON row not closed": {`{"state_id":"<a>",` + "\n" + jsonRow, 1, "not valid JSON"},
	"JSON key missing":    {"[" + jsonRow + ",\n" + `{"state_id":"<b>"}]`, 2, "must name"},
	"JSON key twice":      {`{"state_id":"<a>","payload":"<p>","payload":"<q>"}`, 1, "twice"},
	"JSON two names":      {`{"state_id":"<a>","payload":"<p>","payload_hash":"<q>"}`, 1, "twice"},
	"JSON state_hash":     {`{"state_hash":"<s>","payload":"<p>"}`, 1, "not a state ID"},
	"JSON IDs disagree":   {`{"owner":"<o>","source":"<s>","state_id":"<b>","payload":"<p>"}`, 1, "the source give"},
	"JSON number":         {`{"state_id":` + strings.Repeat("1", 64) + `,"payload":"<p>"}`, 1, "not a string"},
	"JSON wrapper":        {`{"rows":[` + jsonRow + `]}`, 1, "states inside"},
	"JSON row in a row":   {`{"state_id":"<b>","payload":"<q>","more":{"rows":[` + jsonRow + `]}}`, 1, "states inside"},
	"JSON pairs":          {"[\n" + `["<a>","<p>"]]`, 2, "must be an object"},

	"empty":       {"", 0, "no spent states"},
	"header only": {header, 0, "no spent states"},
	"not text":    {"PK\x03\x04\x00\x00", 1, "must be CSV or JSON"},
}

func TestFaultsNameTheirLine(t *testing.T) {
	for name, c := range badLists {
		_, err := importText(t, expand(c.list), ImportOptions{TrustStateIDs: true})
		at := &LineError{}
		errors.As(err, &at)
		if err == nil || at.Line != c.line || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%s: got %v, want line %d and %q", name, err, c.line, c.says)
		}
	}
}

// carelessList writes one state a line, as an exporter that quotes nothing
// would: the notes and the title are pasted in as they are, and a row may lack
// a cell. Beside the state and its payload is a third hash, which a shifted row
// would bind in their place. A list is doubtful if it is also what moving every row's hashes out of the notes would give.
func carelessList(rng *rand.Rand, notes []string) (list string, want []row, doubtful bool) {
	separator := string(",;\t|"[rng.IntN(4)])
	names := []string{"state_id", "payload", "shop", "note"}
	rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	note := func() string { return strings.ReplaceAll(notes[rng.IntN(len(notes))], ",", separator) }
	lines := []string{note(), strings.Join(names, separator)}
	states := Generated{Leaves: 100, Seed: rng.Uint64()}
	apart := slices.Index(names, "shop") - slices.Index(names, "note")
	doubtful = apart < -1 || apart > 1
	for i := range uint64(4) {
		leaf := states.Leaf(i)
		values := map[string]string{"state_id": leaf.ID.String(), "payload": leaf.Payload.String(), "shop": states.Leaf(99).ID.String(), "note": note()}
		doubtful = doubtful && isNull(strings.Trim(strings.TrimSpace(values["note"]), `"`))
		var cells []string
		for _, name := range names {
			if name != "note" || rng.IntN(20) > 0 {
				cells = append(cells, values[name])
			}
		}
		lines = append(lines, strings.Join(cells, separator))
		want = append(want, row{leaf.ID, leaf.Payload, uint64(len(lines))})
	}
	return strings.Join(append(lines, ""), []string{"\n", "\r\n", "\r"}[rng.IntN(3)]), want, doubtful
}

// checkEveryRow checks that rows are imported exactly as they were meant, up to
// the first that is not, and that the error names that one.
func checkEveryRow(t *testing.T, list string, want []row, doubtful bool) (whole bool) {
	t.Helper()
	var got []row
	err := readList(strings.NewReader(list), &rowParser{trustStateIDs: true, add: func(r row) error {
		got = append(got, r)
		return nil
	}})
	if len(got) > len(want) || !slices.Equal(got, want[:len(got)]) {
		t.Fatalf("a row was dropped or misread, with the error %v, in\n%s", err, list)
	}
	if len(got) == len(want) {
		if doubtful && err != nil && strings.Contains(err.Error(), "every row") {
			return false
		}
		must(t, err)
		return true
	}
	if at, ok := errors.AsType[*LineError](err); !ok || at.Line != want[len(got)].line {
		t.Fatalf("line %d was left out, with the error %v, in\n%s", want[len(got)].line, err, list)
	}
	return false
}

func TestEveryRowIsImportedOrNamed(t *testing.T) {
	notes := []string{"", "x", "#", `"x,y"`, `"x""y"`, `"`, `"x`, `x"`, `x,y`, `,`, `"x\"y"`, `"x\",y"`, `"x\"`, ` "x`}
	whole := 0
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		list, want, doubtful := carelessList(rng, notes[:1+rng.IntN(len(notes))])
		if checkEveryRow(t, list, want, doubtful) {
			whole++
		}
	}
	if whole < 1000 || whole > 2000 {
		t.Errorf("%d of 3000 lists were imported whole, so one of the two outcomes is barely tested", whole)
	}
}

func FuzzEveryRowIsImportedOrNamed(f *testing.F) {
	f.Add(uint64(1), `"x`, `y"`)
	f.Fuzz(func(t *testing.T, seed uint64, a, b string) {
		// A line break, a hash, a header, or the start of JSON or of UTF-16 would change what the list means.
		both := a + "\t" + b
		if len(both) > 15 || !utf8.ValidString(both) || strings.ContainsAny(both, "\r\n{[") || hashLike.MatchString(both) {
			t.Skip()
		}
		list, want, doubtful := carelessList(rand.New(rand.NewPCG(seed, 0)), []string{"", a, b})
		checkEveryRow(t, list, want, doubtful)
	})
}

func FuzzList(f *testing.F) {
	for _, list := range goodLists {
		f.Add(expand(list))
	}
	f.Fuzz(func(t *testing.T, list string) {
		plain := strings.ToLower(strings.ReplaceAll(list, "\x00", ""))
		_ = readList(strings.NewReader(list), &rowParser{trustStateIDs: true, add: func(r row) error {
			// JSON may spell a digit as an escape, and an ID may be derived from an owner and a source.
			listed := strings.Contains(plain, r.payload.String()) && (strings.Contains(plain, r.id.String()) || strings.Contains(plain, "source"))
			if !strings.Contains(plain, `\u`) && !listed || r.line == 0 {
				t.Fatalf("invented the row %v", r)
			}
			return nil
		}})
	})
}
