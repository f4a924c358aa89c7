package voucher

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"keelstone.example/keelstone/proof"
)

// The limits of the format.
const (
	MaxText    = 80        // bytes of a voucher's text, so that a restated voucher fits 300
	MaxAmount  = 1<<53 - 1 // so that every language can hold an amount in a number
	MaxLegs    = 32        // vouchers in one deal, of which an offer may take half
	MaxHistory = 256       // spends of vouchers that one history rests on, which bounds the cost of checking it
	MaxSize    = 2 << 20   // bytes of any message
)

// Terms say what kind of voucher one is. Vouchers pay for each other only if their terms are equal.
type Terms struct {
	Issuer proof.Owner `json:"issuer"`
	Text   string      `json:"text"`   // such as "EUR cents", a seat, or the address and hash of a longer text
	Lapses int64       `json:"lapses"` // the Unix second from which nobody takes or credits it, or 0 for never
}

func (t Terms) checkLapse() error { return t.checkLapseAt(time.Now()) }

func (t Terms) checkLapseAt(at time.Time) error {
	if t.Lapses != 0 && at.Unix() >= t.Lapses {
		return t.errLapsed()
	}
	return nil
}

func (t Terms) errLapsed() error {
	return fmt.Errorf("%w: %q ended at %s", ErrLapsed, t.Text, time.Unix(t.Lapses, 0).UTC().Format(time.RFC3339))
}

// Of returns an amount on these terms.
func (t Terms) Of(amount uint64) Value { return Value{t, amount} }

// Value is an amount of one kind of voucher.
type Value struct {
	Terms
	Amount uint64 `json:"amount"`
}

func (v Value) check() error {
	switch {
	case len(v.Text) > MaxText:
		return fmt.Errorf("%w: a text of %d bytes, and the limit is %d", ErrTooLarge, len(v.Text), MaxText)
	case !isPlain(v.Text):
		return fmt.Errorf("%w: the text must be UTF-8 with no control characters", ErrMalformed)
	case v.Amount == 0 || v.Amount > MaxAmount:
		return fmt.Errorf("%w: an amount must be from 1 to %d", ErrMalformed, uint64(MaxAmount))
	case v.Lapses < 0 || v.Lapses > lastDate:
		return fmt.Errorf("%w: the date of lapse must be in Unix seconds, before the year 10000", ErrMalformed)
	case !usable(v.Issuer):
		return fmt.Errorf("%w: the issuer is not a real key", ErrMalformed)
	}
	return nil
}

// lastDate ends the year 9999. A date given in milliseconds by mistake is above it.
const lastDate = 253402300799

func isPlain(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// usable reports whether somebody could sign for an owner. The network would certify a payment to any other too.
func usable(o proof.Owner) bool {
	ed25519Key, isEd25519 := o.Ed25519()
	p256Key, isP256 := o.P256()
	return isEd25519 && ed25519Key.Usable() || isP256 && p256Key.Usable()
}

// Serial names a voucher as it was issued. Its parts keep the serial through every payment and restatement.
type Serial [16]byte

func (s Serial) String() string { return hex.EncodeToString(s[:]) }

// nonce is an invoice's random number. Each party derives its key for the deal from its seed and this.
type nonce [16]byte

// state is a voucher between two deals.
type state struct {
	Value
	serial Serial
	owner  proof.Owner
	nonce  nonce      // of the owner's key, so that a seed and a voucher are enough to spend it
	origin proof.Hash // which output of which deal it is, or zeros as issued
}

// source covers the terms and the amount. Otherwise one issuer could describe a state that holds
// another's voucher as a trifle of its own, and its holder would spend it as that.
func (s state) source() proof.Hash { return hash("keelstone/voucher/state1", s.append(nil)) }

func (s state) id() proof.Hash { return s.owner.StateID(s.source()) }

// statement is what an issuer signs to vouch for a state, whether it issues or restates it.
func (s state) statement(network proof.Hash) []byte {
	id := s.id()
	return slices.Concat([]byte("keelstone/voucher/statement1"), network[:], id[:])
}

func hash(domain string, parts ...[]byte) proof.Hash {
	return sha256.Sum256(append([]byte(domain), slices.Concat(parts...)...))
}

// history is a voucher: a state that its issuer vouches for, and the deals since. It is never modified.
type history struct {
	first     state
	signature proof.Signature
	steps     []step

	state            // that the steps lead to
	id    proof.Hash // of that state
	cost  int        // the vouchers in all its deals
}

// step is a deal, and the output of it that a history follows.
type step struct {
	*deal
	side side
}

func newHistory(first state, signature proof.Signature) *history {
	return &history{first: first, signature: signature, state: first, id: first.id()}
}

// after returns the voucher that a deal makes of h for one side, or nil if it gives that side nothing.
func (h *history) after(d *deal, to side) *history {
	next := *h
	if next.state = d.output(h.state, h.id, to); next.Amount == 0 {
		return nil
	}
	next.steps, next.id, next.cost = append(slices.Clip(h.steps), step{d, to}), next.state.id(), h.cost+d.vouchers()
	return &next
}

// hasRoom reports whether the history could take any deal, and still be read.
func (h *history) hasRoom() bool { return h.cost+MaxLegs <= MaxHistory }

// outlasts reports whether all that a deal of so many legs can make of the voucher could still be redeemed.
func (h *history) outlasts(legs int) bool { return h.cost+legs+MaxLegs <= MaxHistory }

func idsOf(vouchers []*history) (ids []proof.Hash) {
	for _, h := range vouchers {
		ids = append(ids, h.id)
	}
	return ids
}

// Voucher describes one voucher.
type Voucher struct {
	Value
	Serial  Serial
	ID      proof.Hash // of its state, which a lookup shows to be spent or not
	Owner   proof.Owner
	History int  // the spends that it rests on. No payment may take that over MaxHistory - MaxLegs: have it restated first
	Locked  bool // in a wallet: it is in an offer, or a deal that is not settled
}

func (h *history) describe() Voucher {
	return Voucher{Value: h.Value, Serial: h.serial, ID: h.id, Owner: h.owner, History: h.cost}
}
