package voucher

import (
	"bytes"
	"fmt"
	"math"

	"keelstone.example/keelstone/proof"
)

// maxBundles bounds an export, as each bundle costs a reader a certificate's signatures. Four
// full ones are enough for any history, but a token's limits can leave each with a single state.
func (h *history) maxBundles() int {
	return min(max(MaxHistory/proof.MaxBundleStates, h.cost+len(h.steps)), math.MaxUint8)
}

var messageNames = map[string]string{
	voucherMagic: "a voucher", invoiceMagic: "an invoice", paymentMagic: "a payment", linkMagic: "a link", requestMagic: "a request for a pass", passMagic: "a pass",
}

// reader takes fields from untrusted bytes. After its first error it gives zeros, so a parser checks once, in finish.
type reader struct {
	rest    []byte
	err     error
	version byte
	// stored is set for the wallet's own records. Earlier releases signed for goods over MaxAmount, and those deals must settle.
	stored bool
}

func read(data []byte, magic string) *reader {
	r := &reader{rest: data}
	if len(data) > MaxSize {
		r.fail(ErrTooLarge, "%d bytes, and the limit is %d", len(data), MaxSize)
	}
	if got := string(r.take(len(magic))); got != magic && messageNames[got] != "" {
		r.fail(ErrMalformed, "this is %s, not %s", messageNames[got], messageNames[magic])
	} else if got != magic {
		r.fail(ErrMalformed, "%s is binary, and starts with %q", messageNames[magic], magic)
	}
	newest := byte(version)
	if magic == paymentMagic {
		newest = guardedVersion
	}
	if r.version = r.byte(); r.version < version || r.version > newest {
		r.fail(ErrMalformed, "format version %d, and this program reads up to version %d", r.version, newest)
	}
	return r
}

func (r *reader) note(err error) {
	if r.err == nil && err != nil {
		r.err, r.rest = err, nil
	}
}

func (r *reader) fail(kind error, format string, args ...any) {
	r.note(fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, args...)))
}

// take returns n bytes. Past the end it returns enough zeros for any field of fixed width.
func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.fail(ErrMalformed, "it is cut short")
		return make([]byte, len(proof.Signature{}))
	}
	field := r.rest[:n]
	r.rest = r.rest[n:]
	return field
}

func (r *reader) finish() error {
	if len(r.rest) > 0 {
		r.fail(ErrMalformed, "%d bytes are left over", len(r.rest))
	}
	return r.err
}

func (r *reader) byte() byte         { return r.take(1)[0] }
func (r *reader) uint64() uint64     { return bigEndian.Uint64(r.take(8)) }
func (r *reader) hash() proof.Hash   { return proof.Hash(r.take(proof.HashSize)) }
func (r *reader) owner() proof.Owner { return proof.Owner(r.take(proof.OwnerSize)) }
func (r *reader) nonce() nonce       { return nonce(r.take(len(nonce{}))) }

func (r *reader) signature() proof.Signature { return proof.Signature(r.take(len(proof.Signature{}))) }

func (r *reader) count(what string, limit int) int {
	n := int(r.byte())
	if n > limit {
		r.fail(ErrTooLarge, "%d %s, and the limit is %d", n, what, limit)
		return 0
	}
	return n
}

// lastRound refuses zero, which a spend reads as no limit.
func (r *reader) lastRound() uint64 {
	last := r.uint64()
	if last == 0 || last > proof.MaxLastRound {
		r.fail(ErrMalformed, "%d cannot be a last round", last)
	}
	return last
}

func (r *reader) value() Value {
	v := Value{Terms{Issuer: r.owner(), Lapses: int64(r.uint64()), Text: string(r.take(int(r.byte())))}, r.uint64()}
	r.note(v.check())
	return v
}

func (r *reader) deal() *deal {
	d := &deal{nonce: r.nonce(), last: r.lastRound(), payee: r.owner(), payer: r.owner()}
	for range r.count("legs", MaxLegs+1) {
		d.legs = append(d.legs, leg{r.hash(), r.uint64()})
	}
	if d.vouchers() > MaxLegs {
		r.fail(ErrTooLarge, "a deal has over %d vouchers", MaxLegs)
	}
	if d.repeats() {
		r.fail(ErrMalformed, "a deal lists a voucher twice")
	}
	return d
}

func (r *reader) history() *history {
	h := newHistory(state{r.value(), Serial(r.nonce()), r.owner(), r.nonce(), r.hash()}, r.signature())
	for i := range r.byte() {
		if !h.hasRoom() {
			r.note(errLongHistory)
		}
		d, to := r.deal(), side(r.byte())
		next := h.after(d, to)
		if next == nil || to > refund {
			r.fail(ErrMalformed, "deal %d of a history has no such output", i+1)
			break
		}
		h = next
	}
	return h
}

func (r *reader) histories(limit int) (histories []*history) {
	for range r.count("vouchers", limit) {
		histories = append(histories, r.history())
	}
	return histories
}

func (r *reader) bill() bill {
	b := bill{r.nonce(), r.lastRound(), r.owner(), r.value(), r.uint64(), nil}
	if b.goods > MaxAmount && !r.stored {
		r.fail(ErrMalformed, "its goods are over %d", uint64(MaxAmount))
	}
	b.offered = r.histories(MaxLegs / 2)
	if b.goods > 0 && len(b.offered) == 0 {
		r.fail(ErrMalformed, "it promises goods, and offers no voucher")
	}
	return b
}

func parseVoucher(data []byte) (h *history, bundles [][]byte, err error) {
	r := read(data, voucherMagic)
	h = r.history()
	for range r.count("bundles", h.maxBundles()) {
		bundles = append(bundles, r.take(int(min(bigEndian.Uint32(r.take(4)), MaxSize))))
	}
	return h, bundles, r.finish()
}

// ParseInvoice reads what Sale.Invoice returned. Wallet.Sign checks the vouchers that it offers.
func ParseInvoice(data []byte) (*Invoice, error) {
	r := read(data, invoiceMagic)
	b := r.bill()
	if !usable(b.payee) && (accountIn(b.payee) == "" || len(b.offered) > 0) {
		r.fail(ErrMalformed, "the payee is neither a real key nor the account of a plain sale, so a payment would be lost")
	}
	_, err := cover(b.goodsValue(), b.offered)
	if r.note(err); r.err != nil {
		return nil, r.err
	}
	checkpoint, err := proof.ParseCheckpoint(r.rest)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return &Invoice{b, checkpoint}, nil
}

func parsePayment(data []byte) (*payment, error) { return read(data, paymentMagic).payment() }

func parseStoredPayment(data []byte) (*payment, error) {
	r := read(data, paymentMagic)
	r.stored = true
	return r.payment()
}

func parseStoredVoucher(data []byte) (*history, error) {
	h, _, err := parseVoucher(data)
	return h, err
}

func (r *reader) payment() (*payment, error) {
	p := &payment{bill: r.bill(), payer: r.owner()}
	p.paid = r.histories(MaxLegs - len(p.offered))
	if r.version == guardedVersion {
		p.guard = &guard{r.owner(), r.signature()}
	}
	for range p.paid {
		p.signatures = append(p.signatures, r.signature())
	}
	if err := r.finish(); err != nil {
		return nil, err
	}
	return p, p.plan()
}

// IsExport reports whether data claims to be an exported voucher.
func IsExport(data []byte) bool { return bytes.HasPrefix(data, []byte(voucherMagic)) }

func isPayment(data []byte) bool { return bytes.HasPrefix(data, []byte(paymentMagic)) }
