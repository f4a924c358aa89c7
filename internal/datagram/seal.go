package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/crypto/x25519"
	"keelstone.example/keelstone/proof"
)

// A request is sealed by RFC 9180's base mode, with DHKEM(X25519, HKDF-SHA256),
// HKDF-SHA256 and AES-128-GCM. Its answers are sealed as in RFC 9458, section 4.4.
const (
	requestDomain  = "keelstone/datagram1 request\x00"
	responseDomain = "keelstone/datagram1 response"
)

func requestInfo(network proof.Hash) []byte { return append([]byte(requestDomain), network[:]...) }

// AnswerKey seals and opens the answers to one request.
type AnswerKey struct {
	ID     ID
	Enc    Enc
	Secret [16]byte
}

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
	return request, AnswerKey{id, Enc(enc), [secretSize]byte(secret)}, nil
}

// Opener opens the requests that are sealed to one key. It is safe for concurrent use.
type Opener struct {
	Public  [32]byte
	private *ecdh.PrivateKey
	info    []byte
}

// NewOpener takes an X25519 key.
func NewOpener(network proof.Hash, private *ecdh.PrivateKey) *Opener {
	return &Opener{[32]byte(private.PublicKey().Bytes()), private, requestInfo(network)}
}

// Opened is a request's contents and the key to its answers, unless Err is set.
type Opened struct {
	Contents
	Key AnswerKey
	Err error
}

// Open opens Requests. Eight cost little more than one.
func (o *Opener) Open(requests []Message) []Opened {
	shared := make([]x25519.Point, len(requests))
	for i, m := range requests {
		shared[i] = m.Enc()
	}
	x25519.Exchange(o.private, shared)
	opened := make([]Opened, len(requests))
	for i, m := range requests {
		opened[i].Contents, opened[i].Key, opened[i].Err = o.open(m, exchanged{o.private, &shared[i]})
	}
	return opened
}

// exchanged hands the HPKE library an exchange that has already been done.
type exchanged struct {
	*ecdh.PrivateKey
	shared *x25519.Point
}

func (e exchanged) ECDH(*ecdh.PublicKey) ([]byte, error) {
	var union byte // looks at every byte, as the secret must not show in the time taken
	for _, b := range e.shared {
		union |= b
	}
	if union == 0 {
		return nil, errors.New("the request's key has small order")
	}
	return e.shared[:], nil
}

func (o *Opener) open(m Message, exchange exchanged) (c Contents, k AnswerKey, err error) {
	private, err := hpke.NewDHKEMPrivateKey(exchange)
	if err != nil {
		return c, k, err
	}
	enc := m.Enc()
	recipient, err := hpke.NewRecipient(enc[:], private, hpke.HKDFSHA256(), hpke.AES128GCM(), o.info)
	if err != nil {
		return c, k, err
	}
	plaintext, err := recipient.Open(associated(m.ID), m.Body[len(KeyID{})+len(enc):])
	if err != nil {
		return c, k, err
	}
	c, err = ParseContents(plaintext)
	if err != nil {
		return c, k, err
	}
	secret, err := recipient.Export(responseDomain, secretSize)
	if err != nil {
		return c, k, err
	}
	return c, AnswerKey{m.ID, enc, [secretSize]byte(secret)}, nil
}

// Seal appends an Answer that holds p, under a nonce of its own.
func (k *AnswerKey) Seal(dst []byte, p Part) []byte {
	m := Message{Kind: Answer, ID: k.ID}
	_, _ = rand.Read(m.Cookie[:]) // never fails
	aead, nonce := k.derive(m.Cookie)
	dst = m.Append(slices.Grow(dst, p.AnswerSize()))
	plaintext := p.Append(dst[len(dst):]) // sealed where it lies
	return aead.Seal(dst, nonce, plaintext, nil)
}

// Open opens an Answer.
func (k *AnswerKey) Open(m Message) (Part, error) {
	aead, nonce := k.derive(m.Cookie)
	plaintext, err := aead.Open(nil, nonce, m.Body, nil)
	if err != nil {
		return Part{}, err
	}
	return ParsePart(plaintext)
}

// derive is HKDF's Extract and two Expands of one block each. They are spelt out,
// as crypto/hkdf's allocations were an eighth of all that a phone cost a gateway.
func (k *AnswerKey) derive(responseNonce [16]byte) (aead cipher.AEAD, nonce []byte) {
	var salt [len(k.Enc) + len(responseNonce)]byte
	copy(salt[copy(salt[:], k.Enc[:]):], responseNonce[:])
	prk := shortHMAC(salt[:], k.Secret[:])
	key, longNonce := shortHMAC(prk[:], []byte("key\x01")), shortHMAC(prk[:], []byte("nonce\x01"))
	block, _ := aes.NewCipher(key[:16]) // neither fails with a key of this length
	aead, _ = cipher.NewGCM(block)
	return aead, longNonce[:aead.NonceSize()]
}

// shortHMAC is HMAC-SHA256 (RFC 2104) for a key of at most 64 bytes and a message of at most 32.
func shortHMAC(key, message []byte) [sha256.Size]byte {
	var inner, outer [sha256.BlockSize + sha256.Size]byte
	copy(inner[:sha256.BlockSize], key)
	for i, b := range inner[:sha256.BlockSize] {
		inner[i], outer[i] = b^0x36, b^0x5c
	}
	sum := sha256.Sum256(append(inner[:sha256.BlockSize], message...))
	return sha256.Sum256(append(outer[:sha256.BlockSize], sum[:]...))
}
