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
	tokens  atomic.Pointer[joining.Shelf]
	writing sync.Mutex
}

func newSupplies(own *joining.Folder, rosters *rosters, log *slog.Logger, changed func()) *supplies {
	s := &supplies{own: own, rosters: rosters, log: log, changed: changed}
	tokens, err := joining.ReadShelf(own.Dir)
	if err != nil {
		log.Warn("cannot read its tokens, and will fetch them again", "error", err)
	}
	s.tokens.Store(&tokens)
	return s
}

// receive answers the operator, or a machine that runs gateways. Others get nil.
func (s *supplies) receive(from roster.Node, m *wire.MachineSupply) *wire.MachineStock {
	f, stock := s.rosters.folder(), new(wire.MachineStock)
	switch {
	case from.Role == roster.Operator:
		err := errors.Join(s.takeTokens(m.Tokens), s.takeNetwork(m), s.passOn())
		if err != nil {
			stock.Problem = err.Error()
		}
		certificate, _ := os.ReadFile(s.own.Path(config.TLSCertFile)) // the operator issues one if it has none
		stock.TLSKey, _ = s.own.TLSKey.PublicKey.Bytes()              // it was read as a key of P-256
		stock.Certificate = string(certificate)
	case !runsGateways(f.Roster, from.On):
		return nil
	}
	shelf := *s.tokens.Load()
	stock.Has = shelf.Newest().Stamp()
	for _, e := range shelf {
		if !slices.Contains(m.Has, e.Signature) && (e.Operator == f.OperatorKey || from.Role == roster.Operator) {
			stock.Tokens = e.Tokens
			break
		}
	}
	return stock
}

// takeTokens keeps an edition if it is true, and is later than the machine's or revokes more.
func (s *supplies) takeTokens(t *wire.Tokens) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	shelf, changed := s.tokens.Load().With(s.rosters.folder(), s.own.Name, t)
	if !changed {
		return nil
	}
	if err := shelf.Store(s.own.Dir); err != nil {
		s.log.Error("cannot store new tokens", "error", err)
		return err
	}
	s.tokens.Store(&shelf)
	s.log.Info("took new tokens", "serial", t.Serial)
	s.changed()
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

func (s *supplies) supplyTokens(dir string) error {
	shelf := *s.tokens.Load()
	if shelf == nil {
		return nil
	}
	path, edition := filepath.Join(dir, config.TokensFile), fmt.Appendln(nil, shelf.Signatures())
	if given, _ := os.ReadFile(filepath.Join(dir, editionFile)); bytes.Equal(given, edition) && config.Exists(path) {
		return nil
	}
	file, err := shelf.File()
	if err == nil {
		err = config.WriteFile(path, file, 0o600)
	}
	if err != nil {
		return err
	}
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
