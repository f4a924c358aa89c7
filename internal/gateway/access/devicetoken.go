package access

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"math"
	"strings"
	"time"

	"keelstone.example/keelstone/proof"
)

// A device token is a JWT (RFC 7519) in compact form, signed with Ed25519 (RFC 8037).

const (
	maxDeviceTokenBytes = 900
	maxDeviceIDBytes    = 64
	// audience is the only aud that a token may name.
	audience = "keelstone"
)

type tokenHeader struct {
	Algorithm string `json:"alg"`
	KeyID     string `json:"kid"`
	// Critical lists extensions that must be understood, and none is.
	Critical json.RawMessage `json:"crit,omitzero"`
}

type tokenClaims struct {
	Device    string          `json:"sub"`
	Expires   float64         `json:"exp"`
	NotBefore float64         `json:"nbf,omitzero"`
	Audience  json.RawMessage `json:"aud,omitzero"`
}

// deviceToken is one that is well formed. Its signature has not been checked.
type deviceToken struct {
	keyID, device      string
	notBefore, expires time.Time
	signed             string
	signature          proof.Signature
}

var tokenEncoding = base64.RawURLEncoding.Strict()

// KeyID returns the kid by which device tokens name a maker's key: its first eight hex digits.
func KeyID(key proof.PublicKey) string { return hex.EncodeToString(key[:4]) }

// MintDeviceToken signs a token for a device, as a maker's server does.
func MintDeviceToken(key ed25519.PrivateKey, device string, expires time.Time) string {
	// Neither can fail.
	header, _ := json.Marshal(tokenHeader{Algorithm: "EdDSA", KeyID: KeyID(proof.PublicKey(key[ed25519.SeedSize:]))})
	claims, _ := json.Marshal(tokenClaims{Device: device, Expires: float64(expires.Unix())})
	signed := tokenEncoding.EncodeToString(header) + "." + tokenEncoding.EncodeToString(claims)
	return signed + "." + tokenEncoding.EncodeToString(ed25519.Sign(key, []byte(signed)))
}

// isDeviceToken tells one from an ordinary token, which has no dot.
func isDeviceToken(text string) bool { return strings.Contains(text, ".") }

func parseDeviceToken(text string) (t deviceToken, ok bool) {
	if len(text) > maxDeviceTokenBytes || strings.Count(text, ".") != 2 {
		return t, false
	}
	parts := strings.Split(text, ".")
	var header tokenHeader
	var claims tokenClaims
	if !decodePart(parts[0], &header) || !decodePart(parts[1], &claims) || !header.understood() || !claims.understood() {
		return t, false
	}
	signature, err := tokenEncoding.DecodeString(parts[2])
	if err != nil || len(signature) != len(t.signature) {
		return t, false
	}
	return deviceToken{
		keyID: header.KeyID, device: claims.Device,
		notBefore: time.Unix(int64(claims.NotBefore), 0), expires: time.Unix(int64(claims.Expires), 0),
		signed: text[:len(parts[0])+1+len(parts[1])], signature: proof.Signature(signature),
	}, true
}

func decodePart(text string, into any) bool {
	data, err := tokenEncoding.DecodeString(text)
	return err == nil && json.Unmarshal(data, into) == nil
}

// understood takes the algorithm's name from RFC 8037, and its newer one.
func (h *tokenHeader) understood() bool {
	edwards := h.Algorithm == "EdDSA" || h.Algorithm == "Ed25519"
	return edwards && h.KeyID != "" && h.Critical == nil
}

func (c *tokenClaims) understood() bool {
	const lastTime = math.MaxUint32 * 4
	if !ValidDeviceID(c.Device) || c.Expires <= 0 || c.NotBefore < 0 || max(c.Expires, c.NotBefore) > lastTime {
		return false
	}
	aud := string(c.Audience)
	return aud == "" || aud == `"`+audience+`"` || aud == `["`+audience+`"]`
}

// ValidDeviceID reports whether a device token may have this as its sub.
func ValidDeviceID(id string) bool { return id != "" && len(id) <= maxDeviceIDBytes }
