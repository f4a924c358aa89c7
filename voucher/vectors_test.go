package voucher

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

var update = flag.Bool("update", false, "rewrite the vector file")

const vectorFile = "../test/vectors/vouchers.json"

var errorKinds = map[string]error{
	"": nil, "malformed": ErrMalformed, "too_large": ErrTooLarge, "foreign": ErrForeign, "counterfeit": ErrCounterfeit, "lapsed": ErrLapsed,
}

// vector is one message. Its error follows from how it was built, and never from asking the verifier.
type vector struct {
	Name  string         `json:"name"`
	Error string         `json:"error,omitzero"`
	Shows map[string]any `json:"shows,omitzero"`
	Data  proof.HexBytes `json:"data"`
}

type vectors struct {
	Network  *proof.Network `json:"network"`
	Issuer   proof.Owner    `json:"issuer"`
	Wallet   map[string]any `json:"wallet"`
	Vouchers []vector       `json:"vouchers"`
	Invoices []vector       `json:"invoices"`
	Payments []vector       `json:"payments"`
}

func vectorChain() *chaintest.Chain { return chaintest.New("vouchers", proof.EmptyRoots(), 0) }

// bundleAt proves states as of a round of a network that has only these leaves.
func bundleAt(round uint64, ids []proof.Hash, leaves ...proof.Leaf) []byte {
	chain, tree := vectorChain(), chaintest.NewTree(proof.Standard, leaves)
	for range round - 1 {
		chain.Idle()
	}
	bundle := proof.Bundle{Checkpoint: chain.Add(tree.Roots(), uint64(len(leaves))).Checkpoint()}
	for _, id := range ids {
		bundle.States = append(bundle.States, proof.ProvedState{ID: id, Proof: tree.Prove(id)})
	}
	return must(bundle.Encode())
}

// story is what the vectors are about: Alice pays Bob 15 out of 20 for his ticket, by round 5.
type story struct {
	bank, alice, bob *Wallet
	twenty, ticket   *history
	swap             *payment
}

func newStory() (s story) {
	wallet := func(name string) *Wallet {
		k := keys{seed: Seed(chaintest.Hash(name)), network: vectorChain().Network.ID}
		return &Wallet{keys: k, records: newRecords(k, nil)}
	}
	s.bank, s.alice, s.bob = wallet("bank"), wallet("alice"), wallet("bob")
	s.twenty = s.issue(s.alice, Terms{s.bank.Issuer(), "EUR", 0}.Of(20), 1)
	s.ticket = s.issue(s.bob, Terms{s.bank.Issuer(), "Opéra, seat 12", lastDate}.Of(1), 2)
	s.swap = forge(s.alice, bill{nonce{3}, 5, s.bob.receiver(nonce{3}), s.twenty.Of(15), 1, []*history{s.ticket}}, s.twenty)
	return s
}

func (s story) issue(to *Wallet, v Value, serial byte) *history {
	return s.bank.vouchFor(s.bank.fromSeed("issuer", nil), state{Value: v, serial: Serial{serial}, owner: to.receiver(nonce{serial}), nonce: nonce{serial}})
}

// full returns a history that has no room for another deal, and a deal more.
func (s story) full() (full, over *history) {
	for over = s.twenty; full == nil || full.hasRoom(); {
		d := &deal{last: 1, legs: []leg{{over.id, 0}}}
		for i := 1; i < MaxLegs && over.hasRoom(); i++ {
			d.legs = append(d.legs, leg{id: proof.Hash{byte(i)}})
		}
		full, over = over, over.after(d, refund)
	}
	return full, over
}

func (s story) vouchers() (list []vector) {
	add := func(name, kind string, h *history, bundles ...[]byte) {
		v := vector{Name: name, Error: kind, Data: h.encode(bundles...)}
		if kind == "" {
			v.Shows = map[string]any{"id": h.id, "owner": h.owner, "amount": h.Amount, "text": h.Text, "lapses": h.Lapses, "serial": h.serial.String(), "history": h.cost}
		}
		list = append(list, v)
	}
	d := s.swap.deal
	bound := func(h *history, round uint64) proof.Leaf {
		return proof.Leaf{ID: h.id, Payload: d.payload(), Round: round}
	}
	elsewhere := func(h *history) proof.Leaf { return proof.Leaf{ID: h.id, Payload: proof.Hash{1}, Round: 2} }
	commit := bundleAt(7, d.ids(), bound(s.twenty, 4), bound(s.ticket, 5))
	for _, c := range []struct {
		name   string
		exist  []side
		bundle []byte
	}{
		{"both legs are bound, one in the last round", []side{toPayee, toPayer}, commit},
		{"the other leg is bound a round late", []side{refund}, bundleAt(7, d.ids(), bound(s.twenty, 4), bound(s.ticket, 6))},
		{"this leg is bound a round late", []side{refund}, bundleAt(7, d.ids(), bound(s.twenty, 6), bound(s.ticket, 4))},
		{"the other leg is bound elsewhere", []side{refund}, bundleAt(4, d.ids(), bound(s.twenty, 4), elsewhere(s.ticket))},
		{"the other leg is unspent in the last round", []side{refund}, bundleAt(5, d.ids(), bound(s.twenty, 4))},
		{"the other leg is unspent a round earlier", nil, bundleAt(4, d.ids(), bound(s.twenty, 4))},
		{"the other leg has no proof", nil, bundleAt(7, d.ids()[:1], bound(s.twenty, 4))},
		{"this leg is bound elsewhere", nil, bundleAt(7, d.ids(), elsewhere(s.twenty), bound(s.ticket, 4))},
		{"this leg is unspent", nil, bundleAt(7, d.ids(), bound(s.ticket, 4))},
	} {
		for to, output := range []string{"the payee's share", "the change", "the refund"} {
			kind := map[bool]string{false: "counterfeit"}[slices.Contains(c.exist, side(to))]
			add(output+", when "+c.name, kind, s.twenty.after(d, side(to)), c.bundle)
		}
	}
	paid := s.twenty.after(d, toPayee)
	next := forge(s.bob, bill{nonce: nonce{4}, last: 9, payee: must(proof.NewOwner(chaintest.P256Key("chip").Public())), price: paid.Of(6)}, paid).deal
	then := bundleAt(9, next.ids(), proof.Leaf{ID: paid.id, Payload: next.payload(), Round: 8})
	add("as issued", "", s.twenty)
	guarded := s.guarded().deal
	leaves := []proof.Leaf{{ID: s.twenty.id, Payload: guarded.payload(), Round: 4}, {ID: guarded.legs[1].id, Payload: guarded.payload(), Round: 4}}
	add("paid with a guard", "", s.twenty.after(guarded, toPayee), bundleAt(7, guarded.ids(), leaves...))
	add("paid with a guard that is unspent", "counterfeit", s.twenty.after(guarded, toPayee), bundleAt(7, guarded.ids(), leaves[0]))
	add("the goods of a swap", "", s.ticket.after(d, toPayer), commit)
	add("two deals in two bundles, to a P-256 key", "", paid.after(next, toPayee), commit, then)
	add("restated", "", s.bank.vouchFor(s.bank.fromSeed("issuer", nil), paid.state))
	add("only its last deal is proved", "counterfeit", paid.after(next, toPayee), then)
	add("restated by its holder", "counterfeit", s.bob.vouchFor(s.bob.fromSeed("issuer", nil), paid.state))
	add("signed for another network", "counterfeit", keys{}.vouchFor(s.bank.fromSeed("issuer", nil), s.twenty.state))
	richer := s.twenty.state
	richer.Amount++
	add("its amount raised", "counterfeit", newHistory(richer, s.twenty.signature))
	add("a bundle with a wrong hash", "counterfeit", paid, append(slices.Clone(commit[:len(commit)-1]), ^commit[len(commit)-1]))
	add("a bundle that is cut short", "malformed", paid, commit[:100])
	add("five bundles", "too_large", s.twenty, nil, nil, nil, nil, nil)
	_, over := s.full()
	add("a history over the limit", "too_large", over)

	for _, c := range []struct {
		name, kind string
		Value
	}{
		{"of another issuer", "foreign", Terms{s.bob.Issuer(), "EUR", 0}.Of(1)},
		{"of an issuer that is no key", "malformed", Terms{}.Of(1)},
		{"lapsed", "lapsed", Terms{s.bank.Issuer(), "EUR", 1}.Of(1)},
		{"a date past the year 9999", "malformed", Terms{s.bank.Issuer(), "EUR", lastDate + 1}.Of(1)},
		{"the longest text and the largest amount", "", Terms{s.bank.Issuer(), strings.Repeat("x", MaxText), 0}.Of(MaxAmount)},
		{"a text that starts with a byte order mark, which is kept", "", Terms{s.bank.Issuer(), "\ufeffEUR", 0}.Of(1)},
		{"a text over the limit", "too_large", Terms{s.bank.Issuer(), strings.Repeat("x", MaxText+1), 0}.Of(1)},
		{"a control character", "malformed", Terms{s.bank.Issuer(), "EUR\u0085", 0}.Of(1)},
		{"a text that is not UTF-8", "malformed", Terms{s.bank.Issuer(), "\xff", 0}.Of(1)},
		{"worth nothing", "malformed", s.twenty.Of(0)},
		{"an amount over the limit", "malformed", s.twenty.Of(MaxAmount + 1)},
	} {
		add(c.name, c.kind, s.issue(s.alice, c.Value, 9))
	}
	with := func(last uint64, to side, legs ...leg) *history {
		h := *s.twenty
		h.steps = []step{{&deal{last: last, legs: legs}, to}}
		return &h
	}
	add("a share above the amount", "malformed", with(5, toPayee, leg{s.twenty.id, 21}))
	add("the change from a share above the amount", "malformed", with(5, toPayer, leg{s.twenty.id, 21}))
	add("change of nothing", "malformed", with(5, toPayer, leg{s.twenty.id, 20}))
	add("a fourth side", "malformed", with(5, refund+1, leg{s.twenty.id, 20}))
	add("a deal that lists it twice", "malformed", with(5, toPayee, leg{s.twenty.id, 20}, leg{s.twenty.id, 1}))
	add("a deal that does not list it", "malformed", with(5, toPayee, leg{s.ticket.id, 1}))
	add("a deal with no last round", "malformed", with(0, toPayee, leg{s.twenty.id, 20}))
	add("a deal with too many legs", "too_large", with(5, toPayee, make([]leg, MaxLegs+1)...))
	return append(list, spoilt(s.twenty.encode(), s.swap.encode())...)
}

func spoilt(good, other []byte) []vector {
	return []vector{
		{"empty", "malformed", nil, nil},
		{"cut short", "malformed", nil, good[:len(good)-1]},
		{"a byte left over", "malformed", nil, slices.Concat(good, []byte{0})},
		{"a later version", "malformed", nil, slices.Concat(good[:3], []byte{good[3] + 1}, good[4:])},
		{"another kind of message", "malformed", nil, other},
	}
}

func (s story) invoices() (list []vector) {
	add := func(name, kind string, change func(*Invoice)) {
		i := &Invoice{s.swap.bill, vectorChain().Idle().Checkpoint()}
		change(i)
		v := vector{Name: name, Error: kind, Data: i.encode()}
		if kind == "" {
			v.Shows = map[string]any{"sale": i.id(), "price": i.price.Amount, "goods": i.goods, "last_round": i.last, "account": i.Account()}
		}
		list = append(list, v)
	}
	add("a swap", "", func(*Invoice) {})
	add("a plain invoice", "", func(i *Invoice) { i.goods, i.offered = 0, nil })
	add("a payee that is no key", "malformed", func(i *Invoice) { i.payee = proof.Owner{} })
	add("to an account", "", func(i *Invoice) { i.goods, i.offered, i.payee = 0, nil, must(accountOwner("Shop")) })
	add("a swap to an account", "malformed", func(i *Invoice) { i.payee = must(accountOwner("Shop")) })
	add("to an account with no name", "malformed", func(i *Invoice) { i.goods, i.offered, i.payee = 0, nil, proof.Owner{} })
	add("to an account with a control character", "malformed", func(i *Invoice) { i.goods, i.offered, i.payee = 0, nil, proof.Owner{0, 'a', '\n'} })
	add("no last round", "malformed", func(i *Invoice) { i.last = 0 })
	add("no price", "malformed", func(i *Invoice) { i.price.Amount = 0 })
	add("more goods than it offers", "malformed", func(i *Invoice) { i.goods = 2 })
	add("goods with no voucher", "malformed", func(i *Invoice) { i.offered = nil })
	add("a voucher with no goods", "malformed", func(i *Invoice) { i.goods = 0 })
	add("goods over the largest amount", "malformed", func(i *Invoice) {
		i.goods, i.offered = MaxAmount+1, []*history{s.issue(s.bob, s.ticket.Of(MaxAmount), 6), s.ticket}
	})
	add("goods on two terms", "foreign", func(i *Invoice) { i.goods, i.offered = 2, []*history{s.ticket, s.twenty} })
	return append(list, spoilt(list[1].Data, s.twenty.encode())...)
}

func (s story) payments() (list []vector) {
	add := func(name, kind string, p *payment) {
		v := vector{Name: name, Error: kind, Data: p.encode()}
		if kind == "" {
			v.Shows = map[string]any{"sale": p.id(), "deal": proof.HexBytes(p.deal.append(nil)), "spends": p.spends(), "redeemed_for": accountIn(p.payee)}
		}
		list = append(list, v)
	}
	plain := func(price uint64) bill {
		return bill{nonce: nonce{3}, last: 5, payee: s.swap.payee, price: s.twenty.Of(price)}
	}
	ten := s.issue(s.alice, s.twenty.Of(10), 5)
	redemption, diverted := plain(20), *s.swap
	redemption.payee, diverted.payer = proof.Owner{0, 'S', 'h', 'o', 'p'}, s.swap.payee
	full, _ := s.full()
	add("a swap", "", s.swap)
	add("two vouchers, with change", "", forge(s.alice, plain(27), s.twenty, ten))
	add("a redemption", "", forge(s.alice, redemption, s.twenty))
	add("short of the price", "malformed", forge(s.alice, plain(21), s.twenty))
	add("a voucher too many", "malformed", forge(s.alice, plain(20), s.twenty, ten))
	add("one voucher twice", "malformed", forge(s.alice, plain(40), s.twenty, s.twenty))
	add("other terms", "foreign", forge(s.bob, plain(1), s.ticket))
	add("a history with no room", "too_large", forge(s.alice, plain(20), full))
	add("signed by another", "counterfeit", forge(s.bob, plain(20), s.twenty))
	add("its change diverted", "counterfeit", &diverted)
	guarded := s.guarded()
	unguarded, missigned := *guarded, *guarded
	unguarded.guard, missigned.guard = nil, &guard{guarded.guard.owner, guarded.signatures[0]}
	add("with a guard", "", guarded)
	add("its guard taken off", "counterfeit", &unguarded)
	add("its guard not signed", "counterfeit", &missigned)
	return append(list, spoilt(guarded.encode(), s.twenty.encode())...)
}

func (s story) guarded() *payment {
	b := bill{nonce: nonce{3}, last: 5, payee: s.swap.payee, price: s.twenty.Of(20)}
	p := &payment{bill: b, paid: []*history{s.twenty}, guard: &guard{owner: s.alice.guardKey(&b).owner}}
	return must(p, s.alice.signPayment(p))
}

// wallet is what follows from Alice's seed. Her store has the twenty and the open swap, sealed with a nonce of zeros or ones.
func (s story) wallet() map[string]any {
	r, sealed := s.alice.records, map[string]proof.HexBytes{}
	for i, name := range []string{r.voucherName(s.twenty), r.paymentName(openRecord, s.swap)} {
		iv := bytes.Repeat([]byte{byte(i)}, 12)
		contents := [][]byte{s.twenty.encode(), s.swap.encode()}[i]
		sealed[name] = must(cipher.NewGCM(must(aes.NewCipher(s.alice.derive("records", nil))))).Seal(slices.Clone(iv), iv, contents, []byte(name))
	}
	marked := s.alice.marked(s.swap.nonce, must(accountOwner("Shop")))
	return map[string]any{
		"marked": proof.HexBytes(marked[:]),
		"seed":   proof.Hash(s.alice.seed), "issuer": s.alice.Issuer(), "account": r.account,
		"nonce": proof.HexBytes(s.swap.nonce[:]), "owner": s.swap.payer, "guard": s.guarded().guard.owner, "records": sealed,
	}
}

func loadVectors(t testing.TB) (v vectors) {
	want(t, json.Unmarshal(must(os.ReadFile(vectorFile)), &v), nil)
	return v
}

func TestVectors(t *testing.T) {
	s := newStory()
	built := append(must(json.MarshalIndent(vectors{vectorChain().Network, s.bank.Issuer(), s.wallet(), s.vouchers(), s.invoices(), s.payments()}, "", " ")), '\n')
	if *update {
		want(t, os.WriteFile(vectorFile, built, 0o644), nil)
	}
	if !bytes.Equal(built, must(os.ReadFile(vectorFile))) {
		t.Error("the file differs from what this code writes: a format has changed")
	}
	file := loadVectors(t)
	check := func(list []vector, read func([]byte) error) {
		for _, v := range list {
			if err := read(v.Data); !errors.Is(err, errorKinds[v.Error]) {
				t.Errorf("%s: got %v, want %q", v.Name, err, v.Error)
			}
		}
	}
	check(file.Vouchers, func(data []byte) error { return second(Verify(proof.NewVerifier(file.Network), file.Issuer, data)) })
	check(file.Invoices, func(data []byte) error { return second(ParseInvoice(data)) })
	check(file.Payments, func(data []byte) error {
		p, err := parsePayment(data)
		if err != nil {
			return err
		}
		return s.bob.checkPayment(t.Context(), p, nil)
	})
	want(t, second(ParseInvoice(make([]byte, MaxSize+1))), ErrTooLarge)

	store := newMemory()
	for name, data := range s.wallet()["records"].(map[string]proof.HexBytes) {
		store.records[name] = data
	}
	config := offline(t, store)
	config.Seed = s.alice.seed
	if got := must(Open(t.Context(), config)).Vouchers(); len(got) != 1 || got[0].ID != s.twenty.id || !got[0].Locked {
		t.Errorf("the stored wallet has %+v", got)
	}
}

// Whatever parses has one form, so a message cannot be changed and still mean the same.
func FuzzMessages(f *testing.F) {
	file := loadVectors(f)
	for _, v := range slices.Concat(file.Vouchers, file.Invoices, file.Payments) {
		f.Add([]byte(v.Data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		again := data
		if h, bundles, err := parseVoucher(data); err == nil {
			again = h.encode(bundles...)
			_, _ = Verify(proof.NewVerifier(file.Network), file.Issuer, data)
		} else if i, err := ParseInvoice(data); err == nil {
			again = i.encode()
		} else if p, err := parsePayment(data); err == nil {
			again = p.encode()
		}
		if !bytes.Equal(again, data) {
			t.Errorf("%x is written again as %x", data, again)
		}
	})
}
