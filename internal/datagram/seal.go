package datagram

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/crypto/x25519"
	"keelstone.example/keelstone/proof"
)

// A request is sealed by RFC 9180's base mode, with DHKEM(X25519, HKDF-SHA256),
// HKDF-SHA256 and AES-128-GCM. Its answers are sealed with a key that is exported from it.
const (
	requestDomain  = "keelstone/datagram2 request\x00"
	responseDomain = "keelstone/datagram2 response"
)

func requestInfo(network proof.Hash) []byte { return append([]byte(requestDomain), network[:]...) }

// AnswerKey seals and opens the answers to one request. It numbers those that it seals,
// so only one copy of it may ever seal, one answer at a time, and fewer than 65,536.
type AnswerKey struct {
	ID     ID
	Enc    Enc
	Secret [16]byte
	sealed uint16
}

// An Answer's nonce is its first bytes: the version, the kind, the ID and its number.
const numberSize, nonceSize = 2, cookieOffset + 2

const secretSize = len(AnswerKey{}.Secret)

// associated is the start of a Request, which its seal covers.
func associated(id ID) []byte { return append([]byte{Version, byte(Request)}, id[:]...) }

// Sealer sets up an HPKE context, seals one message with it, and exports 16 bytes.
type Sealer = func(to [32]byte, info, associated, plaintext []byte, export string) (enc, ciphertext, exported []byte, err error)

// Seal is the Sealer of all but a load generator.
func Seal(to [32]byte, info, associated, plaintext []byte, export string) (enc, ciphertext, exported []byte, err error) {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(to[:])
	if err != nil {
		return nil, nil, nil, err
	}
	enc, sender, err := hpke.NewSender(public, hpke.HKDFSHA256(), hpke.AES128GCM(), info)
	if err != nil {
		return nil, nil, nil, err
	}
	ciphertext, sealErr := sender.Seal(associated, plaintext)
	exported, exportErr := sender.Export(export, secretSize)
	return enc, ciphertext, exported, errors.Join(sealErr, exportErr)
}

// SealRequest returns a Request with no cookie, and the key to its answers.
func SealRequest(seal Sealer, network proof.Hash, to [32]byte, id ID, contents Contents) ([]byte, AnswerKey, error) {
	plaintext, err := contents.Encode()
	if err != nil {
		return nil, AnswerKey{}, err
	}
	enc, ciphertext, secret, err := seal(to, requestInfo(network), associated(id), plaintext, responseDomain)
	if err != nil {
		return nil, AnswerKey{}, err
	}
	request := slices.Concat(Message{Kind: Request, ID: id}.Append(nil), to[:len(KeyID{})], enc, ciphertext)
	return request, AnswerKey{ID: id, Enc: Enc(enc), Secret: [secretSize]byte(secret)}, nil
}

// Opener opens the requests that are sealed to one key. It is safe for concurrent use.
type Opener struct {
	Public   [32]byte
	private  *ecdh.PrivateKey
	schedule *Schedule
}

// NewOpener takes an X25519 key.
func NewOpener(network proof.Hash, private *ecdh.PrivateKey) *Opener {
	public := [32]byte(private.PublicKey().Bytes())
	return &Opener{public, private, NewSchedule(public, requestInfo(network), responseDomain)}
}

// Opened is a request's contents and the key to its answers, unless Err is set.
type Opened struct {
	Contents
	Key AnswerKey
	Err error
}

// Open opens Requests. Eight cost little more than one.
func (o *Opener) Open(requests []Message) []Opened {
	encs := make([]x25519.Point, len(requests))
	for i, m := range requests {
		encs[i] = m.Enc()
	}
	shared := slices.Clone(encs)
	x25519.Exchange(o.private, shared)
	keys := o.schedule.Derive(encs, shared)
	opened := make([]Opened, len(requests))
	for i, m := range requests {
		opened[i].Contents, opened[i].Key, opened[i].Err = openRequest(m, &shared[i], &keys[i])
	}
	return opened
}

func openRequest(m Message, exchanged *x25519.Point, keys *Keys) (Contents, AnswerKey, error) {
	if subtle.ConstantTimeCompare(exchanged[:], new(x25519.Point)[:]) == 1 {
		return Contents{}, AnswerKey{}, errors.New("the request's key has small order")
	}
	enc := m.Enc()
	plaintext, err := keys.Cipher().Open(nil, keys.Nonce[:], m.Body[len(KeyID{})+len(enc):], associated(m.ID))
	if err != nil {
		return Contents{}, AnswerKey{}, err
	}
	c, err := ParseContents(plaintext)
	return c, AnswerKey{ID: m.ID, Enc: enc, Secret: keys.Exported}, err
}

// Seal appends an Answer that holds p, under the next number.
func (k *AnswerKey) Seal(dst []byte, p Part) []byte {
	dst = Message{Kind: Answer, ID: k.ID}.Append(slices.Grow(dst, p.AnswerSize()))
	dst = binary.BigEndian.AppendUint16(dst, k.sealed)
	k.sealed++
	plaintext := p.Append(dst[len(dst):]) // sealed where it lies
	return newAEAD(k.Secret[:]).Seal(dst, dst[len(dst)-nonceSize:], plaintext, nil)
}

// Open opens an Answer.
func (k *AnswerKey) Open(m Message) (Part, error) {
	nonce := Message{Kind: Answer, ID: m.ID, Body: m.Body[:numberSize]}.Append(make([]byte, 0, nonceSize))
	plaintext, err := newAEAD(k.Secret[:]).Open(nil, nonce, m.Body[numberSize:], nil)
	if err != nil {
		return Part{}, err
	}
	return ParsePart(plaintext)
}
