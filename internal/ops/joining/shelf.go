package joining

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
)

// signedTokensFile has a Shelf, in the operator's folder or a machine's.
const signedTokensFile = "tokens.signed"

// MaxShelved bounds a shelf. It takes as many copies of the operator's folder, which have not heard of each other, to fill one.
const MaxShelved = 8

// Shelf is the newest edition, and then any with a revocation that it lacks. Those stay until the operator signs one that has them all.
type Shelf []*Edition

// Newest returns the first, or nil.
func (s Shelf) Newest() *Edition {
	if len(s) == 0 {
		return nil
	}
	return s[0]
}

// Signatures names the editions.
func (s Shelf) Signatures() (names []proof.Signature) {
	for _, e := range s {
		names = append(names, e.Signature)
	}
	return names
}

// With returns a machine's shelf once it has been shown an edition, and reports whether that has changed.
func (s Shelf) With(f *config.Folder, machine string, t *wire.Tokens) (_ Shelf, changed bool) {
	if t == nil || t.Operator != f.OperatorKey || slices.Contains(s.Signatures(), t.Signature) {
		return s, false
	}
	shown, err := OpenTokens(f, t)
	if err != nil {
		return s, false
	}
	all := slices.Concat(s, Shelf{shown})
	if shown.Follows(s.Newest()) {
		all = slices.Concat(Shelf{shown}, s)
	}
	newest, next := all[0], all[:1:1]
	for _, e := range all[1:] {
		// A former key's revocations may be a thief's, so the operator has the last word on them.
		settled := e.Operator == newest.Operator && e.Serial < newest.Since || e.Operator != newest.Operator && !slices.Contains(newest.Unheard, machine)
		if !settled && len(next) < MaxShelved && len(e.Counts.RevokedSince(next.Counts())) > 0 {
			next = append(next, e)
		}
	}
	return next, !slices.Equal(s, next)
}

// Counts returns the highest in any edition.
func (s Shelf) Counts() Counts {
	counts := Counts{}
	for _, e := range s {
		counts.Raise(e.Counts)
	}
	return counts
}

// NeverListed returns the tokens and makers' keys in a file that none of the editions lists, if there are editions.
// A file from before the first edition may have some that were revoked before it too, and which so have no count.
func (s Shelf) NeverListed(file []byte) (grants []access.Grant) {
	listed, _ := access.ListedGrants(file) // a file that cannot be read lists none
	for g := range listed {
		if len(s) > 0 && !g.IsDevice() && !slices.ContainsFunc(s, func(e *Edition) bool { return e.listed[g] }) {
			grants = append(grants, g)
		}
	}
	return grants
}

// File returns the newest edition's file, less what the others have revoked. The shelf must not be empty.
func (s Shelf) File() ([]byte, error) {
	if len(s) == 1 {
		return s[0].File, nil
	}
	file, _, err := access.Revoke(s[0].File, s.Counts().RevokedSince(s[0].Counts))
	return file, err
}

type storedShelf struct {
	Version  int            `json:"version"`
	Editions []storedTokens `json:"editions"`
}

type storedTokens struct {
	Stamp   wire.TokensStamp `json:"edition"`
	Zipped  []byte           `json:"gzip"`
	History []byte           `json:"history_gzip"`
	Signed  proof.Signature  `json:"signature"`
}

// Store keeps the shelf in a folder.
func (s Shelf) Store(dir string) error {
	stored := storedShelf{Version: config.Version}
	for _, e := range s {
		stored.Editions = append(stored.Editions, storedTokens{e.TokensStamp, e.Zipped, e.ZippedHistory, e.Signature})
	}
	return config.WriteJSON(filepath.Join(dir, signedTokensFile), stored)
}

// ReadShelf returns what Store kept, or nil.
func ReadShelf(dir string) (s Shelf, err error) {
	var stored storedShelf
	path := filepath.Join(dir, signedTokensFile)
	if err := config.ReadJSON(path, &stored); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, t := range stored.Editions {
		e, err := unpack(&wire.Tokens{TokensStamp: t.Stamp, Zipped: t.Zipped, ZippedHistory: t.History, Signature: t.Signed})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		s = append(s, e)
	}
	return s, nil
}
