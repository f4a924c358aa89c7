package access

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// reloadAs replaces the tokens file, and reads it once.
func (g *Gate) reloadAs(t *testing.T, text string) error {
	if err := os.WriteFile(g.file.path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return g.Reload()
}

func TestAFileCaughtInTheMiddleOfACopyStopsNobody(t *testing.T) {
	g := gateWith(t, Maker{})
	whole := string(g.file.data)
	for _, text := range []string{"", whole, whole[:40], whole} {
		if err := g.reloadAs(t, text); err != nil || g.spend(mint("phone")) != nil {
			t.Fatalf("with %d bytes, a device was refused, or: %v", len(text), err)
		}
	}
}

func TestASecondTypoGivesTheOldTokensNoMoreTime(t *testing.T) {
	g := gateWith(t, Maker{})
	if g.reloadAs(t, "{") != nil || g.reloadAs(t, "{,") == nil || g.spend(mint("phone")) == nil {
		t.Error("the gate did not close at the second reading")
	}
}

func TestARevocationHoldsHoweverTheFileIsSaved(t *testing.T) {
	edited := strings.Replace(string(gateWith(t, Maker{}).file.data), `"revoked": []`, `"revoked": ["thief"]`, 1)
	with := func(old, saved string) string { return strings.ReplaceAll(edited, old, saved) }
	wide := func(order unicode.Endianness, mark unicode.BOMPolicy) string {
		text, _ := unicode.UTF16(order, mark).NewEncoder().String(with("\n", "\r\n"))
		return text
	}
	for name, c := range map[string]struct{ text, cause string }{
		"a byte order mark":   {"\ufeff" + edited, ""},
		"CRLF":                {with("\n", "\r\n"), ""},
		"CR":                  {with("\n", "\r"), ""},
		"tabs":                {strings.TrimSpace(with("  ", "\t")), ""},
		"UTF-16LE":            {wide(unicode.LittleEndian, unicode.UseBOM), ""},
		"UTF-16BE":            {wide(unicode.BigEndian, unicode.UseBOM), ""},
		"UTF-16 with no mark": {wide(unicode.LittleEndian, unicode.IgnoreBOM), "save the file as UTF-8"},
		"curly quotes":        {with(`"thief"`, "“thief”"), "U+201C '“' is not JSON"},
		"no-break spaces":     {with("  ", "\u00a0"), "line 2: U+00A0 is not JSON"},
		"a comment":           {"// no thief\n" + edited, "line 1: invalid character '/'"},
		"a last comma":        {with(`"thief"`, `"thief",`), "invalid character ']'"},
		"no brackets":         {with(`["thief"]`, `"thief"`), "revoked"},
		"a misspelt member":   {with("revoked", "revokd"), "revokd"},
		"nothing":             {"", "unexpected end"},
	} {
		g := gateWith(t, Maker{})
		_ = g.reloadAs(t, c.text) // a first reading may be of half a copy
		err := g.Reload()
		if g.spend(mint("thief")) == nil {
			t.Errorf("%s: the revoked device is served", name)
		}
		if c.cause == "" && (err != nil || g.spend(mint("phone")) != nil) {
			t.Errorf("%s: the file was not taken: %v", name, err)
		}
		if c.cause != "" && (err == nil || !strings.Contains(err.Error(), c.cause)) {
			t.Errorf("%s: got %v, want %q", name, err, c.cause)
		}
	}
}

func TestTheGateOpensAgainAfterAReadThatHung(t *testing.T) {
	g := gateWith(t, Maker{})
	if g.Lapse(); g.spend(mint("phone")) == nil || g.Problem() == "" {
		t.Error("it did not close")
	}
	if g.Reload() != nil || g.spend(mint("phone")) != nil || g.Problem() != "" {
		t.Error("the same file did not open it")
	}
}
