package access

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

// A device token is a JWT (RFC 7519) in compact form, signed with Ed25519 (RFC 8037).

const (
	maxDeviceTokenBytes = 900
	maxDeviceIDBytes    = 64
	usualPartBytes      = 256 // a longer header or set of claims costs an allocation
)

// deviceToken is one that is well formed. Its signature has not been checked.
type deviceToken struct {
	keyID, device      string
	audience           gjson.Result
	notBefore, expires time.Time
	text, signed       []byte // all of it, and what its signature covers
	signature          proof.Signature
}

var tokenEncoding = base64.RawURLEncoding.Strict()

// KeyID returns the kid by which device tokens name a maker's key: its first eight hex digits.
func KeyID(key proof.PublicKey) string { return hex.EncodeToString(key[:4]) }

// Audience returns the aud by which device tokens name a network: the first 16 hex digits
// of its ID. All 64 would make a token too long for the quickest check of its signature.
func Audience(network proof.Hash) string { return hex.EncodeToString(network[:8]) }

// MintDeviceToken signs a token for a device, as a maker's server does.
func MintDeviceToken(key ed25519.PrivateKey, network proof.Hash, device string, expires time.Time) string {
	subject, _ := json.Marshal(device) // cannot fail
	header := fmt.Appendf(nil, `{"alg":"EdDSA","kid":"%s"}`, KeyID(proof.PublicKey(key[ed25519.SeedSize:])))
	claims := fmt.Appendf(nil, `{"aud":"%s","exp":%d,"sub":%s}`, Audience(network), expires.Unix(), subject)
	signed := tokenEncoding.AppendEncode(make([]byte, 0, usualPartBytes), header)
	signed = tokenEncoding.AppendEncode(append(signed, '.'), claims)
	signature := signing.Sign(key, signed)
	return string(tokenEncoding.AppendEncode(append(signed, '.'), signature[:]))
}

// isDeviceToken tells one from an ordinary token, which has no dot.
func isDeviceToken(text string) bool { return strings.Contains(text, ".") }

func parseDeviceToken(text string) (t deviceToken, why *pb.Failure) {
	if len(text) > maxDeviceTokenBytes || strings.Count(text, ".") != 2 {
		return t, malformedDeviceToken
	}
	whole := []byte(text)
	firstDot, lastDot := strings.IndexByte(text, '.'), strings.LastIndexByte(text, '.')
	header := readHeader(text[:firstDot])
	var claims [4]gjson.Result
	if !header.wellFormed || !decodePart(whole[firstDot+1:lastDot], claims[:], "sub", "aud", "exp", "nbf") {
		return t, malformedDeviceToken
	}
	device, audience, expires, notBefore := claims[0], claims[1], claims[2], claims[3]
	signature, err := tokenEncoding.AppendDecode(make([]byte, 0, len(t.signature)), whole[lastDot+1:])
	switch {
	case !header.edwards:
		return t, badAlgorithm
	case err != nil || len(signature) != len(t.signature):
		return t, malformedDeviceToken
	case header.keyID == "" || header.extended:
		return t, badKeyID
	case !ValidDeviceID(device.Str):
		return t, badSubject
	case !isTime(expires):
		return t, badExpiry
	case notBefore.Exists() && !isTime(notBefore):
		return t, badStart
	}
	return deviceToken{
		keyID: header.keyID, device: strings.Clone(device.Str), audience: audience,
		notBefore: time.Unix(int64(notBefore.Num), 0), expires: time.Unix(int64(expires.Num), 0),
		text: whole, signed: whole[:lastDot], signature: proof.Signature(signature),
	}, nil
}

// tokenHeader is the first part of a token, which is the same in all that one key signs.
type tokenHeader struct {
	text, keyID                   string
	wellFormed, edwards, extended bool
}

var (
	recentHeaders [64]atomic.Pointer[tokenHeader]
	headerSeed    = maphash.MakeSeed()
)

func readHeader(text string) *tokenHeader {
	recent := &recentHeaders[maphash.String(headerSeed, text)%uint64(len(recentHeaders))]
	if h := recent.Load(); h != nil && h.text == text {
		return h
	}
	var members [3]gjson.Result
	h := &tokenHeader{text: strings.Clone(text), wellFormed: decodePart([]byte(text), members[:], "alg", "kid", "crit")}
	h.edwards = members[0].Str == "EdDSA" || members[0].Str == "Ed25519" // RFC 8037's name, and its newer one
	h.keyID, h.extended = members[1].Str, members[2].Exists()
	recent.Store(h)
	return h
}

// decodePart finds the members that have exactly these names. It fails if one comes twice.
// encoding/json would match names in either case, so that a claim "SUB" could replace sub.
func decodePart(text []byte, into []gjson.Result, names ...string) (ok bool) {
	data, err := tokenEncoding.AppendDecode(make([]byte, 0, usualPartBytes), text)
	if err != nil || !gjson.ValidBytes(data) {
		return false
	}
	object := gjson.ParseBytes(data)
	ok = object.IsObject()
	object.ForEach(func(name, value gjson.Result) bool {
		if i := slices.Index(names, name.Str); i >= 0 {
			ok = ok && !into[i].Exists()
			into[i] = value
		}
		return ok
	})
	return ok
}

func isTime(r gjson.Result) bool {
	return r.Type == gjson.Number && r.Num >= 0 && r.Num <= 4*math.MaxUint32
}

// isFor reports whether the token's aud is this one, or a list that holds it.
func (t *deviceToken) isFor(audience string) bool {
	if t.audience.IsArray() {
		return slices.ContainsFunc(t.audience.Array(), func(r gjson.Result) bool { return r.Str == audience })
	}
	return t.audience.Str == audience
}

// ValidDeviceID reports whether a device token may have this as its sub.
func ValidDeviceID(id string) bool { return id != "" && len(id) <= maxDeviceIDBytes }
