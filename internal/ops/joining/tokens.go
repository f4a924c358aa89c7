package joining

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
)

// Bounds on an edition: what fits in one call, and what a gateway would read.
const (
	maxZippedTokens = roster.MaxChainSize - 64<<10
	maxTokens       = 64 << 20
)

// ErrTooLarge says that an edition would pass those.
var ErrTooLarge = errors.New("the tokens are too many to send to the machines")

// Edition is the gateways' tokens file, as the operator once signed it. Machines pass it on, and none can change it.
type Edition struct {
	*wire.Tokens
	History
	File   []byte
	listed map[access.Grant]bool
}

func statement(t *wire.Tokens, network proof.Hash) []byte {
	return roster.Statement("tokens", network, t.Serial, t.Hash, sha256.Sum256(t.Zipped), sha256.Sum256(t.ZippedHistory))
}

// SignTokens makes an edition of a tokens file.
func SignTokens(f *config.Folder, operator crypto.Signer, serial uint64, file []byte, h History) (*Edition, error) {
	listed, _ := access.ListedGrants(file) // a file that cannot be read lists none
	h.Counts = maps.Clone(h.Counts)
	maps.DeleteFunc(h.Counts, func(g access.Grant, count uint64) bool { return count == 1 && listed[g] })
	history, err := json.Marshal(h)
	if err != nil {
		return nil, err
	}
	t := &wire.Tokens{TokensStamp: wire.TokensStamp{Operator: f.OperatorKey, Serial: serial, Hash: sha256.Sum256(file)}, Zipped: zip(file), ZippedHistory: zip(history)}
	if size := len(t.Zipped) + len(t.ZippedHistory); size > maxZippedTokens || max(len(file), len(history)) > maxTokens {
		return nil, fmt.Errorf("%w: they take %d bytes when compressed, and at most %d fit", ErrTooLarge, size, maxZippedTokens)
	}
	signature, err := operator.Sign(nil, statement(t, f.Network.ID), crypto.Hash(0))
	if err != nil {
		return nil, err
	}
	copy(t.Signature[:], signature)
	return unpack(t)
}

// OpenTokens checks that the key which an edition names has signed it. Whose key that is, is for the caller to judge.
func OpenTokens(f *config.Folder, t *wire.Tokens) (*Edition, error) {
	if !t.Operator.Verify(statement(t, f.Network.ID), t.Signature) {
		return nil, errors.New("the tokens are not signed")
	}
	return unpack(t)
}

func unpack(t *wire.Tokens) (*Edition, error) {
	file, fileErr := unzip(t.Zipped)
	history, historyErr := unzip(t.ZippedHistory)
	e := &Edition{Tokens: t, File: file}
	if errors.Join(fileErr, historyErr, json.Unmarshal(history, &e.History)) != nil || sha256.Sum256(file) != t.Hash {
		return nil, errors.New("the signed tokens are damaged")
	}
	e.listed, _ = access.ListedGrants(file) // a gateway says what is wrong with it
	if e.Counts == nil {
		e.Counts = Counts{}
	}
	for g := range e.listed {
		if g.IsDevice() {
			e.Counts[g] = max(e.Counts[g], 1)
		}
	}
	return e, nil
}

// Stamp names the edition. It is zero for nil.
func (e *Edition) Stamp() wire.TokensStamp {
	if e == nil {
		return wire.TokensStamp{}
	}
	return e.TokensStamp
}

// Supply returns a message that brings a machine the edition, if there is one.
func (e *Edition) Supply() *wire.MachineSupply {
	if e == nil {
		return new(wire.MachineSupply)
	}
	return &wire.MachineSupply{Has: []proof.Signature{e.Signature}, Tokens: e.Tokens}
}

// Follows reports whether an edition of the operator's present key is later than another, which may be nil.
// Any edition of a former key is earlier, however high a thief has made its number.
func (e *Edition) Follows(other *Edition) bool {
	return other == nil || other.Operator != e.Operator ||
		cmp.Or(cmp.Compare(e.Serial, other.Serial), bytes.Compare(e.Signature[:], other.Signature[:])) > 0
}

func zip(data []byte) []byte {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = w.Write(data) // a buffer takes all
	w.Close()
	return zipped.Bytes()
}

func unzip(zipped []byte) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, maxTokens))
}
