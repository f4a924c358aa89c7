package access

import (
	"bytes"
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestOnlyAdditionsWithdrawNothing(t *testing.T) {
	file := func(edit func(*policy)) []byte {
		p, err := parsePolicy(gateWith(t, Maker{}).file.data)
		if err != nil {
			t.Fatal(err)
		}
		p.Tokens = []Token{{Name: "shop", Hash: proof.Hash{1}, Rate: 1, Burst: 1, Audit: true}}
		edit(p)
		var out bytes.Buffer
		if err := p.write(&out); err != nil {
			t.Fatal(err)
		}
		return out.Bytes()
	}
	before := file(func(*policy) {})
	for name, edit := range map[string]func(*policy){
		"a token":          func(p *policy) { p.Tokens = []Token{} },
		"a right":          func(p *policy) { p.Tokens[0].Audit = false },
		"a maker":          func(p *policy) { p.Makers = nil },
		"a device":         func(p *policy) { p.Makers[0].Revoked = []string{"thief"} },
		"anonymous reads":  func(p *policy) { p.Anonymous.Rate = 0 },
		"all, by a defect": func(p *policy) { p.Version, p.Open = 0, true },
	} {
		if !Withdraws(before, file(edit)) {
			t.Errorf("the loss of %s is not seen", name)
		}
	}
	if !Withdraws(file(func(p *policy) { p.Open, p.Tokens, p.Makers = true, []Token{}, nil }), before) {
		t.Error("the end of an open network is not seen")
	}
	if Withdraws(file(func(p *policy) { p.Tokens, p.Makers = []Token{}, nil }), before) || Withdraws(nil, before) {
		t.Error("an addition counts as a loss")
	}
}
