package machine

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// editionFile, in a gateway's folder, names the tokens that it was last given. So a token that was revoked
// there by hand does not come back before the next edition.
const editionFile = "tokens.edition"

// supplies holds what a machine's gateways need from the operator: tokens, a certificate and the list of gateways.
// Each is stored in the machine's folder, and then copied to theirs.
type supplies struct {
	own     *joining.Folder
	rosters *rosters
	log     *slog.Logger
	changed func()
	// tokens are the newest that it has heard of, even if the disk has not taken them. taking is never held across a write.
	tokens atomic.Pointer[shelved]
	taking sync.Mutex
	guard  guard

	writing sync.Mutex
	stored  *shelved // guarded by writing
}

// shelved is a shelf, and the file that it makes for the gateways.
type shelved struct {
	joining.Shelf
	file []byte
	err  error // why there is no file
}

// shelve makes a shelf the machine's, in memory.
func (s *supplies) shelve(shelf joining.Shelf) *shelved {
	tokens := &shelved{Shelf: shelf}
	if shelf != nil {
		if tokens.file, tokens.err = shelf.File(); tokens.err != nil {
			tokens.file = []byte{} // which allows nothing
		}
		s.guard.want(tokens.file)
	}
	s.tokens.Store(tokens)
	return tokens
}

func newSupplies(own *joining.Folder, rosters *rosters, log *slog.Logger, changed func()) *supplies {
	s := &supplies{own: own, rosters: rosters, log: log, changed: changed}
	tokens, err := joining.ReadShelf(own.Dir)
	if err != nil {
		log.Warn("cannot read its tokens, and will fetch them again", "error", err)
	}
	s.stored = s.shelve(tokens)
	return s
}

// receive answers the operator, or a machine that runs gateways. Others get nil.
func (s *supplies) receive(from roster.Node, m *wire.MachineSupply) *wire.MachineStock {
	f, stock := s.rosters.heard.Load(), new(wire.MachineStock)
	switch {
	case from.Role == roster.Operator:
		s.takeTokens(m.Tokens)
		err := errors.Join(s.takeNetwork(m), s.passOn())
		if err != nil {
			stock.Problem = err.Error()
		}
		certificate, _ := os.ReadFile(s.own.Path(config.TLSCertFile)) // the operator issues one if it has none
		stock.TLSKey, _ = s.own.TLSKey.PublicKey.Bytes()              // it was read as a key of P-256
		stock.Certificate = string(certificate)
	case !runsGateways(f.Roster, from.On):
		return nil
	}
	shelf := s.tokens.Load().Shelf
	stock.Has = shelf.Newest().Stamp()
	for _, e := range shelf {
		if !slices.Contains(m.Has, e.Signature) && (e.Operator == f.OperatorKey || from.Role == roster.Operator) {
			stock.Tokens = e.Tokens
			break
		}
	}
	return stock
}

// takeTokens keeps an edition if it is true, and is later than the machine's or revokes more. It does not wait for the disk.
func (s *supplies) takeTokens(t *wire.Tokens) {
	s.taking.Lock()
	defer s.taking.Unlock()
	if shelf, changed := s.tokens.Load().With(s.rosters.heard.Load(), s.own.Name, t); changed {
		s.shelve(shelf)
		s.log.Info("took new tokens", "serial", t.Serial)
		s.changed()
	}
}

// storeTokens puts the newest tokens in the machine's folder, unless they are there.
func (s *supplies) storeTokens() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.store(s.tokens.Load())
}

// store needs writing.
func (s *supplies) store(tokens *shelved) error {
	if tokens == s.stored {
		return nil
	}
	if err := tokens.Store(s.own.Dir); err != nil {
		return err
	}
	s.stored = tokens
	return nil
}

func (s *supplies) takeNetwork(m *wire.MachineSupply) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	err := editNetwork(s.own.Dir, func(n *proof.Network) {
		if len(m.Gateways) > 0 {
			n.Gateways = m.Gateways
		}
		if m.Authority != "" {
			n.CA = setup.ReplaceAuthority(n.CA, m.Authority)
		}
	})
	if err != nil || m.Certificate == "" {
		return err
	}
	if !setup.Certifies([]byte(m.Certificate), &s.own.TLSKey.PublicKey) {
		return errors.New("the certificate is for another key")
	}
	return config.WriteFile(s.own.Path(config.TLSCertFile), []byte(m.Certificate), 0o644)
}

func editNetwork(dir string, edit func(*proof.Network)) error {
	path := filepath.Join(dir, config.NetworkFile)
	network, err := config.LoadNetwork(path)
	if err != nil {
		return err
	}
	before := network.Encode()
	if edit(network); bytes.Equal(before, network.Encode()) {
		return nil
	}
	if _, err := proof.ParseNetwork(network.Encode()); err != nil { // or no node could start
		return err
	}
	return config.WriteFile(path, network.Encode(), 0o644)
}

// passOn brings the gateways' folders up to date, so that a revocation is in them before the operator is answered.
func (s *supplies) passOn() error {
	if err := s.storeTokens(); err != nil {
		return err
	}
	dirs, err := config.NodeDirs(s.own.Dir)
	for _, dir := range dirs {
		if n, _ := roster.ParseName(filepath.Base(dir)); n.Role == roster.Gateway {
			err = errors.Join(err, s.supply(dir), s.listGateways(dir))
		}
	}
	return err
}

func (s *supplies) listGateways(dir string) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	own, err := config.LoadNetwork(s.own.Path(config.NetworkFile))
	if err != nil {
		return err
	}
	return editNetwork(dir, func(n *proof.Network) {
		n.Gateways, n.CA = slices.Clone(own.Gateways), setup.ReplaceAuthority(n.CA, own.CA)
	})
}

// supply gives one gateway's folder the machine's tokens and certificate.
func (s *supplies) supply(dir string) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return errors.Join(s.supplyTokens(dir), s.supplyCertificate(dir))
}

// supplyTokens gives a gateway only tokens that the machine has stored, or a restart would bring the earlier ones back.
func (s *supplies) supplyTokens(dir string) error {
	tokens := s.tokens.Load()
	path, edition := filepath.Join(dir, config.TokensFile), fmt.Appendln(nil, tokens.Signatures())
	if given, _ := os.ReadFile(filepath.Join(dir, editionFile)); bytes.Equal(given, edition) && config.Exists(path) {
		s.guard.note(dir, tokens.file)
		return nil
	}
	has, _ := os.ReadFile(path) // one that cannot be read allows nothing
	if s.guard.note(dir, has); tokens.Shelf == nil {
		return nil
	}
	if err := errors.Join(tokens.err, s.store(tokens)); err != nil {
		return err
	}
	if err := config.WriteFile(path, tokens.file, 0o600); err != nil {
		return err
	}
	s.guard.note(dir, tokens.file)
	return config.WriteFile(filepath.Join(dir, editionFile), edition, 0o644)
}

// supplyCertificate leaves one alone that came from elsewhere, as a public one has.
func (s *supplies) supplyCertificate(dir string) error {
	certificate, err := os.ReadFile(s.own.Path(config.TLSCertFile))
	present, _ := os.ReadFile(filepath.Join(dir, config.TLSCertFile)) // one that cannot be read is replaced
	switch {
	case errors.Is(err, os.ErrNotExist), bytes.Equal(certificate, present) && config.Exists(filepath.Join(dir, config.TLSKeyFile)), setup.FromElsewhere(present):
		return nil
	case err != nil:
		return err
	}
	return setup.WriteCertificate(dir, certificate, s.own.TLSKey)
}
