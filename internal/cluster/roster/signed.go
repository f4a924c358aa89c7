package roster

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/proof"
)

// MaxSignedSize bounds a signed roster.
const MaxSignedSize = 2 << 20

const (
	formatVersion = 1
	signingDomain = "keelstone roster v1\x00"
)

// signedFile is the stored and sent form. The signature covers the domain, the
// network ID and the roster's JSON without white space.
type signedFile struct {
	Format    int             `json:"format"`
	Roster    json.RawMessage `json:"roster"`
	Signature proof.HexBytes  `json:"signature"`
}

// Sign checks the roster and returns its signed form.
func (r *Roster) Sign(network proof.Hash, operator crypto.Signer) ([]byte, error) {
	if err := r.Check(); err != nil {
		return nil, err
	}
	body, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	signature, err := signing.By(operator, slices.Concat([]byte(signingDomain), network[:], body))
	if err != nil {
		return nil, err
	}
	signed, err := json.MarshalIndent(signedFile{formatVersion, body, signature[:]}, "", "  ")
	return append(signed, '\n'), err
}

// unsigned returns the stored form with no signature, which Open refuses.
func (r *Roster) unsigned() ([]byte, error) {
	body, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	stored, err := json.MarshalIndent(signedFile{Format: formatVersion, Roster: body}, "", "  ")
	return append(stored, '\n'), err
}

// Open verifies a signed roster and returns it.
func Open(signed []byte, network proof.Hash, operator ed25519.PublicKey) (*Roster, error) {
	if len(signed) > MaxSignedSize {
		return nil, fmt.Errorf("roster is larger than %d bytes", MaxSignedSize)
	}
	var file signedFile
	if err := json.Unmarshal(signed, &file); err != nil {
		return nil, fmt.Errorf("not a signed roster: %w", err)
	}
	if file.Format != formatVersion {
		return nil, fmt.Errorf("roster has format %d, and this release reads format %d", file.Format, formatVersion)
	}
	var body bytes.Buffer
	if err := json.Compact(&body, file.Roster); err != nil {
		return nil, fmt.Errorf("not a signed roster: %w", err)
	}
	message := slices.Concat([]byte(signingDomain), network[:], body.Bytes())
	if !verifies(operator, message, file.Signature) {
		return nil, errors.New("roster is not signed by this network's operator: it was edited, belongs to another network, or is from the other side of an `operator rotate`")
	}
	r := new(Roster)
	if err := json.Unmarshal(body.Bytes(), r); err != nil {
		return nil, fmt.Errorf("malformed roster: %w", err)
	}
	if err := r.Check(); err != nil {
		return nil, err
	}
	r.makeIndex()
	return r, nil
}

// Unverified reads a signed roster without checking it, so the result is only the
// word of whoever holds the roster. It is empty if that cannot be read.
func Unverified(signed []byte) *Roster {
	var file struct {
		Roster Roster `json:"roster"`
	}
	if len(signed) > MaxSignedSize || json.Unmarshal(signed, &file) != nil {
		return new(Roster)
	}
	return &file.Roster
}

// Disowns reports whether the roster says that an operator's key has been replaced.
func (r *Roster) Disowns(operator ed25519.PublicKey) bool {
	n, _ := r.Node(OperatorName)
	return n.Had(operator) && !n.Key.Equal(operator)
}

// verifies is proof.PublicKey.Verify for a key and a signature of any length.
func verifies(key ed25519.PublicKey, message, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	return proof.PublicKey(key).Verify(message, proof.Signature(signature))
}

type nodeJSON struct {
	Name       string           `json:"name"`
	Role       string           `json:"role"`
	Shard      uint16           `json:"shard,omitempty"`
	Seat       uint16           `json:"seat,omitempty"` // a checker's
	Index      int              `json:"index"`
	Address    string           `json:"address,omitempty"`
	Admin      string           `json:"admin,omitempty"`
	Site       string           `json:"site,omitempty"`
	Key        proof.HexBytes   `json:"key"`
	FormerKeys []proof.HexBytes `json:"former_keys,omitempty"`
	Forgotten  uint64           `json:"forgotten_keys,omitempty"`
	Instance   uint64           `json:"instance,omitempty"`
	Closing    bool             `json:"closing,omitempty"`
	On         string           `json:"machine,omitempty"`
}

// MarshalJSON writes the role by name and the keys in hex.
func (n Node) MarshalJSON() ([]byte, error) {
	j := nodeJSON{n.Name, n.Role.String(), n.Shard, 0, n.Index, n.Address, n.Admin, n.Site, proof.HexBytes(n.Key), nil, n.ForgottenKeys, n.Instance, n.Closing, n.On}
	if n.Role == Checker {
		j.Shard, j.Seat = 0, n.Shard
	}
	for _, key := range n.FormerKeys {
		j.FormerKeys = append(j.FormerKeys, proof.HexBytes(key))
	}
	return json.Marshal(j)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (n *Node) UnmarshalJSON(data []byte) error {
	var j nodeJSON
	if err := json.Unmarshal(data, &j); err != nil {
		return err
	}
	role := slices.Index(roleNames[:], j.Role)
	if role < int(Certifier) {
		return fmt.Errorf("unknown role %q", j.Role)
	}
	*n = Node{j.Name, Role(role), j.Shard, j.Index, j.Address, j.Admin, j.Site, ed25519.PublicKey(j.Key), nil, j.Forgotten, j.Instance, j.Closing, j.On}
	if n.Role == Checker {
		n.Shard = j.Seat
	}
	for _, key := range j.FormerKeys {
		n.FormerKeys = append(n.FormerKeys, ed25519.PublicKey(key))
	}
	return nil
}
