package voucher

import (
	"encoding/binary"
	"slices"
)

// Each message starts with three letters and the version.
const (
	voucherMagic   = "KSV"
	invoiceMagic   = "KSI"
	paymentMagic   = "KSP"
	linkMagic      = "KSL"
	requestMagic   = "KSR"
	passMagic      = "KSA"
	version        = 1
	guardedVersion = 2 // of a payment that has a guard
)

var bigEndian = binary.BigEndian

func begin(magic string) []byte { return append([]byte(magic), version) }

func (v Value) append(dst []byte) []byte {
	dst = bigEndian.AppendUint64(append(dst, v.Issuer[:]...), uint64(v.Lapses))
	dst = append(append(dst, byte(len(v.Text))), v.Text...)
	return bigEndian.AppendUint64(dst, v.Amount)
}

func (s state) append(dst []byte) []byte {
	return append(s.Value.append(dst), slices.Concat(s.serial[:], s.owner[:], s.nonce[:], s.origin[:])...)
}

func (d *deal) append(dst []byte) []byte {
	dst = bigEndian.AppendUint64(append(dst, d.nonce[:]...), d.last)
	dst = append(append(append(dst, d.payee[:]...), d.payer[:]...), byte(len(d.legs)))
	for _, l := range d.legs {
		dst = bigEndian.AppendUint64(append(dst, l.id[:]...), l.share)
	}
	return dst
}

func (h *history) append(dst []byte) []byte {
	dst = append(append(h.first.append(dst), h.signature[:]...), byte(len(h.steps)))
	for _, s := range h.steps {
		dst = append(s.append(dst), byte(s.side))
	}
	return dst
}

func appendHistories(dst []byte, histories []*history) []byte {
	dst = append(dst, byte(len(histories)))
	for _, h := range histories {
		dst = h.append(dst)
	}
	return dst
}

func (b *bill) append(dst []byte) []byte {
	dst = bigEndian.AppendUint64(append(dst, b.nonce[:]...), b.last)
	dst = b.price.append(append(dst, b.payee[:]...))
	return appendHistories(bigEndian.AppendUint64(dst, b.goods), b.offered)
}

func (h *history) encode(bundles ...[]byte) []byte {
	data := append(h.append(begin(voucherMagic)), byte(len(bundles)))
	for _, b := range bundles {
		data = append(bigEndian.AppendUint32(data, uint32(len(b))), b...)
	}
	return data
}

func (i *Invoice) encode() []byte { return i.checkpoint.Append(i.append(begin(invoiceMagic))) }

func (p *payment) encode() []byte {
	data := appendHistories(append(p.append(begin(paymentMagic)), p.payer[:]...), p.paid)
	if p.guard != nil {
		data[len(paymentMagic)] = guardedVersion
		data = slices.Concat(data, p.guard.owner[:], p.guard.signature[:])
	}
	for _, s := range p.signatures {
		data = append(data, s[:]...)
	}
	return data
}
