package joining

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/proof"
)

// signer makes editions as an operator's folder does.
type signer struct {
	*testing.T
	folder *config.Folder
	key    ed25519.PrivateKey
	keys   [2]proof.PublicKey // a maker's
}

func newSigner(t *testing.T) *signer {
	s := &signer{T: t, folder: &config.Folder{Network: new(proof.Network)}, keys: [2]proof.PublicKey{config.PublicKey(config.NewKey()), config.PublicKey(config.NewKey())}}
	s.rotate()
	return s
}

func (s *signer) rotate() {
	s.key = config.NewKey()
	s.folder.OperatorKey = config.PublicKey(s.key)
}

func (s *signer) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

// file has a token for each letter, and a maker with so many keys and these revoked devices.
func (s *signer) file(tokens string, keys int, devices ...string) []byte {
	listed := []access.Token{}
	for _, letter := range []byte(tokens) {
		listed = append(listed, access.Token{Name: string(letter), Hash: proof.Hash{letter}, Rate: 1, Burst: 1})
	}
	maker := access.Maker{Name: "maker", Keys: s.keys[:keys], Rate: 1, Burst: 1, DeviceRate: 1, DeviceBurst: 1, MaxLife: 1, Revoked: append([]string{}, devices...)}
	file, err := json.Marshal(map[string]any{"version": 2, "anonymous": access.DefaultAnonymous, "tokens": listed, "makers": []access.Maker{maker}})
	s.must(err)
	return file
}

func (s *signer) after(last *Edition, file []byte, unheard ...string) *Edition {
	var known Counts
	if last != nil {
		known = last.Counts
	}
	counts, err := CountsFor(file, known, last, last)
	s.must(err)
	e, err := SignTokens(s.folder, s.key, last.Stamp().Serial+1, file, History{Counts: counts, Unheard: unheard})
	s.must(err)
	return e
}

// show gives a machine editions, with a restart after each, and requires the grants that its gateways then get.
func (s *signer) show(shelf Shelf, want []byte, editions ...*Edition) Shelf {
	s.Helper()
	dir := s.TempDir()
	for _, e := range editions {
		shelf, _ = shelf.With(s.folder, "here", e.Tokens)
		s.must(shelf.Store(dir))
		stored, err := ReadShelf(dir)
		s.must(err)
		shelf = stored
	}
	file, err := shelf.File()
	s.must(err)
	got, err := access.ListedGrants(file)
	s.must(err)
	if wanted, _ := access.ListedGrants(want); fmt.Sprint(got) != fmt.Sprint(wanted) {
		s.Fatalf("its gateways get %v, and not %v", got, wanted)
	}
	return shelf
}

func TestRevocationsAddUpInWhateverOrderEditionsCome(t *testing.T) {
	s := newSigner(t)
	base := s.after(nil, s.file("abc", 2))
	one := s.after(base, s.file("bc", 1, "phone"))
	other := s.after(s.after(base, s.file("abcd", 2)), s.file("acd", 2, "tablet"))
	editions := []*Edition{base, one, other}
	for range editions {
		editions = append(editions[1:], editions[0])
		for range 2 {
			slices.Reverse(editions)
			if shelf := s.show(nil, s.file("cd", 1, "phone", "tablet"), editions...); len(shelf) != 2 {
				t.Fatalf("it keeps %d editions", len(shelf))
			}
		}
	}
}

func TestOnlyAFolderThatKnowsOfARevocationUndoesIt(t *testing.T) {
	s := newSigner(t)
	all, few := s.file("ab", 2), s.file("b", 1, "phone")
	base := s.after(nil, all)
	revoked := s.after(base, few)
	restored := s.after(revoked, all)
	shelf := s.show(nil, few, revoked, s.after(s.after(base, all), all))
	if shelf = s.show(shelf, all, s.after(restored, all), revoked); len(shelf) != 1 {
		t.Fatalf("it keeps %d editions", len(shelf))
	}
	s.show(shelf, few, s.after(restored, few))
}

func TestAMachineKeepsAFormerKeysRevocationsUntilTheNewKeyHasHeardThem(t *testing.T) {
	s := newSigner(t)
	all, few := s.file("ab", 2), s.file("b", 2)
	base := s.after(nil, all)
	shelf := s.show(nil, few, s.after(base, few))
	late := s.after(base, s.file("", 2))
	s.rotate()
	rotated := s.after(base, all, "here")
	shelf = s.show(shelf, few, rotated, late)
	s.show(shelf, all, s.after(rotated, all))
}

func TestCountsThatBeginAgainLeaveNoEarlierEdition(t *testing.T) {
	s := newSigner(t)
	revoked := s.after(s.after(nil, s.file("ab", 1)), s.file("b", 1))
	afresh, err := SignTokens(s.folder, s.key, 3, revoked.File, History{Since: 3})
	s.must(err)
	if shelf := s.show(nil, revoked.File, revoked, afresh, revoked); len(shelf) != 1 {
		t.Fatalf("it keeps %d editions", len(shelf))
	}
}
