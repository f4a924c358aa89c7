package voucher

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"iter"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// A link is a voucher together with the secret that owns it. The secret follows from the issuer's
// seed and the serial, and the serial from the batch, so the issuer stores nothing for each link.

// MaxLinks is the most links in one batch.
const MaxLinks = 100_000_000

const linkScheme = "keelstone:"

type (
	linkSecret [16]byte
	batchID    [12]byte // begins each serial of the batch, and the link's number ends it
)

// LinkBatch is vouchers of one value that were issued as links.
type LinkBatch struct {
	value Value
	id    batchID
	count uint32
}

func (b LinkBatch) serial(i uint32) Serial { return Serial(bigEndian.AppendUint32(b.id[:], i)) }

func (b LinkBatch) has(s Serial) bool {
	return batchID(s[:]) == b.id && bigEndian.Uint32(s[len(b.id):]) < b.count
}

func (b LinkBatch) encode() []byte {
	return bigEndian.AppendUint32(append(b.value.append(nil), b.id[:]...), b.count)
}

func parseLinkBatch(data []byte) (*LinkBatch, error) {
	r := &reader{rest: data}
	b := &LinkBatch{r.value(), batchID(r.take(len(batchID{}))), bigEndian.Uint32(r.take(4))}
	return b, r.finish()
}

// IssueLinks enters count vouchers of one value in the issuer's books, for Links. It does not use the network.
//
// The name is yours to choose, such as an order's number. A call with the same name, value
// and count gives the same batch, so after a failure call it again. Another name issues more.
func (w *Wallet) IssueLinks(ctx context.Context, name string, value Value, count int) (LinkBatch, error) {
	if err := w.checkIssue(value, count, MaxLinks); err != nil {
		return LinkBatch{}, err
	}
	b := LinkBatch{value: value, count: uint32(count)}
	b.id = batchID(w.derive("batch", append(b.encode(), name...)))
	if err := w.records.put(ctx, linksRecord+w.records.tag(b.encode()), b.encode()); err != nil {
		return LinkBatch{}, err
	}
	return b, nil
}

// Links yields each serial of a batch of this wallet's, in order, and its link.
// Whoever reads a link can claim it, so keep them as you would cash.
func (w *Wallet) Links(b LinkBatch) iter.Seq2[Serial, string] {
	const atATime = 4096
	issuer := w.fromSeed("issuer", nil)
	return func(yield func(Serial, string) bool) {
		for first := uint32(0); first < b.count; first += atATime {
			links := make([]string, min(atATime, b.count-first))
			_ = parallel.Run(len(links), runtime.GOMAXPROCS(0), func(i int) error { // which cannot fail
				serial := b.serial(first + uint32(i))
				secret := linkSecret(w.derive("link", serial[:]))
				links[i] = secret.link(w.vouchFor(issuer, secret.keys(w.network).issued(b.value, serial)))
				return nil
			})
			for i, link := range links {
				if !yield(b.serial(first+uint32(i)), link) {
					return
				}
			}
		}
	}
}

// keys are those of a wallet that has only the link's voucher.
func (s linkSecret) keys(network proof.Hash) keys {
	return keys{seed: sha256.Sum256(slices.Concat([]byte("keelstone/voucher/link1"), s[:])), network: network}
}

func (s linkSecret) link(h *history) string {
	data := slices.Concat(begin(linkMagic), s[:], h.Value.append(nil), h.serial[:], h.signature[:])
	return linkScheme + base64.RawURLEncoding.EncodeToString(data)
}

// Link is a voucher that any wallet can claim, once. Anyone can issue one with any text, so compare its Value with the one you want.
type Link struct {
	Value
	Serial Serial

	secret    linkSecret
	signature proof.Signature
}

// ParseLink reads a link. It may follow an address of the issuer's own, as in
// https://example.com/claim#keelstone:..., and may have been broken over lines. A text with two different links is ErrMalformed.
func ParseLink(text string) (*Link, error) {
	if len(text) > MaxSize {
		return nil, fmt.Errorf("%w: %d bytes cannot be a link", ErrTooLarge, len(text))
	}
	parts := strings.Split(strings.Join(strings.Fields(text), ""), linkScheme)
	last := parts[len(parts)-1]
	data, err := base64.RawURLEncoding.DecodeString(last)
	if len(parts) < 2 || err != nil { // the text is a secret, so no error quotes it
		return nil, fmt.Errorf("%w: a link is %q, and then only letters, digits, - and _; was all of it copied, and nothing more?", ErrMalformed, linkScheme)
	}
	r := read(data, linkMagic)
	l := &Link{secret: linkSecret(r.nonce()), Value: r.value(), Serial: Serial(r.nonce()), signature: r.signature()}
	if err := r.finish(); err != nil {
		return nil, err
	}
	if anyLink.MatchString(strings.ReplaceAll(strings.Join(parts, linkScheme), linkScheme+last, " ")) {
		return nil, fmt.Errorf("%w: the text has more than one link; give them one at a time", ErrMalformed)
	}
	return l, nil
}

// anyLink finds a link that may have lost its scheme or its end. "S1NM" is its magic.
var anyLink = regexp.MustCompile(`keelstone:S1NM|S1NM[\w-]{100}`)

// open returns the link's voucher, if its issuer signed it, and the keys that own it.
func (l *Link) open(network proof.Hash) (*history, keys, error) {
	owner := l.secret.keys(network)
	h := newHistory(owner.issued(l.Value, l.Serial), l.signature)
	return h, owner, h.checkStatement(network)
}
