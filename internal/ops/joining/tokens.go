package joining

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// signedTokensFile has the newest edition of the tokens, in the operator's folder or a machine's.
const signedTokensFile = "tokens.signed"

// Bounds on an edition: what fits in one call, and what a gateway would read.
const (
	maxZippedTokens = roster.MaxChainSize - 64<<10
	maxTokens       = 64 << 20
)

// Tokens is one edition of the gateways' tokens file. Machines pass it on, and none can change it.
type Tokens wire.Tokens

func (t *Tokens) statement(network proof.Hash) []byte {
	return roster.Statement("tokens", network, t.Serial, t.Hash, sha256.Sum256(t.Zipped))
}

// SignTokens makes an edition of a tokens file.
func SignTokens(f *config.Folder, operator crypto.Signer, serial uint64, file []byte) (*Tokens, error) {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = w.Write(file) // a buffer takes all
	if w.Close(); zipped.Len() > maxZippedTokens || len(file) > maxTokens {
		return nil, fmt.Errorf("the tokens take %d bytes when compressed, and at most %d can be sent to the machines", zipped.Len(), maxZippedTokens)
	}
	t := &Tokens{TokensStamp: wire.TokensStamp{Operator: f.OperatorKey, Serial: serial, Hash: sha256.Sum256(file)}, Zipped: zipped.Bytes()}
	signature, err := operator.Sign(nil, t.statement(f.Network.ID), crypto.Hash(0))
	copy(t.Signature[:], signature)
	return t, err
}

// Stamp names the edition. It is zero for nil.
func (t *Tokens) Stamp() wire.TokensStamp {
	if t == nil {
		return wire.TokensStamp{}
	}
	return t.TokensStamp
}

// Replaces reports whether the folder's present operator signed t, and it is later than another edition.
// Any edition of a former key is earlier, however high a thief has made its number.
func (t *Tokens) Replaces(f *config.Folder, other wire.TokensStamp) bool {
	if t == nil || t.Operator != f.OperatorKey {
		return false
	}
	later := other.Operator != t.Operator || cmp.Or(cmp.Compare(t.Serial, other.Serial), bytes.Compare(t.Hash[:], other.Hash[:])) > 0
	return later && t.Operator.Verify(t.statement(f.Network.ID), t.Signature)
}

// File returns the tokens file.
func (t *Tokens) File() ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(t.Zipped))
	if err != nil {
		return nil, err
	}
	file, err := io.ReadAll(io.LimitReader(r, maxTokens))
	if err == nil && sha256.Sum256(file) != t.Hash {
		err = errors.New("the signed tokens are damaged")
	}
	return file, err
}

type storedTokens struct {
	Version int              `json:"version"`
	Stamp   wire.TokensStamp `json:"edition"`
	Zipped  []byte           `json:"gzip"`
	Signed  proof.Signature  `json:"signature"`
}

// Store keeps the edition in a folder.
func (t *Tokens) Store(dir string) error {
	return config.WriteJSON(filepath.Join(dir, signedTokensFile), storedTokens{config.Version, t.TokensStamp, t.Zipped, t.Signature})
}

// ReadTokens returns what Store kept, or nil.
func ReadTokens(dir string) (*Tokens, error) {
	var s storedTokens
	if err := config.ReadJSON(filepath.Join(dir, signedTokensFile), &s); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	t := &Tokens{s.Stamp, s.Zipped, s.Signed}
	if _, err := t.File(); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, signedTokensFile), err)
	}
	return t, nil
}
