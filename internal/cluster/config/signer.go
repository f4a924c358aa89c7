package config

import (
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/keyagent"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// maxAgents bounds the signatures that a certifier has under way.
const maxAgents = 16

// keyLink is a key file that holds no secret. It says which agents sign with the key.
type keyLink struct {
	Version   int             `json:"version"`
	PublicKey proof.PublicKey `json:"public_key"`
	Agents    []string        `json:"agents"`
}

func (l keyLink) check() error {
	switch {
	case !l.PublicKey.Usable():
		return errors.New("it names no usable public key")
	case len(l.Agents) == 0 || len(l.Agents) > maxAgents:
		return fmt.Errorf("it names %d agents, want 1 to %d", len(l.Agents), maxAgents)
	case slices.ContainsFunc(l.Agents, func(path string) bool { return !filepath.IsAbs(path) }):
		return errors.New("an agent's socket must be an absolute path")
	}
	return nil
}

// WriteSigner stores a key in memory as WriteKey does, and of one in an agent only where it is. It never replaces a file.
func WriteSigner(path string, key crypto.Signer) error {
	linked, ok := key.(*keyagent.Key)
	if !ok {
		return WriteKey(path, key)
	}
	link := keyLink{Version, PublicKey(key), linked.Sockets()}
	data, err := json.MarshalIndent(link, "", "  ")
	if err := errors.Join(err, link.check()); err != nil {
		return err
	}
	return disk.CreatePath(path, 0o600, contents(append(data, '\n')))
}

// ReadSigner reads what WriteSigner wrote: an ed25519.PrivateKey or a *keyagent.Key. It calls no agent.
func ReadSigner(path string) (crypto.Signer, error) {
	if data, err := ReadText(path); err != nil || !json.Valid(data) {
		key, err := ReadKey(path)
		if err != nil {
			return nil, err
		}
		return key, nil
	}
	var link keyLink
	if err := ReadJSON(path, &link); err != nil {
		return nil, err
	}
	if err := link.check(); err != nil {
		return nil, fmt.Errorf("%s is neither an Ed25519 private key nor a link to one: %w", path, err)
	}
	key := keyagent.New(link.PublicKey, link.Agents...)
	check, err := sudo.PeerCheck(path)
	if err != nil {
		return nil, err
	}
	key.CheckPeer = check
	return key, nil
}

// Signer reads the folder's key. A certifier's or the operator's may be in an agent.
func (f *Folder) Signer() (crypto.Signer, error) {
	key, err := ReadSigner(f.Path(KeyFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s has no key: copy the key file whose public key is %s to %s", f.Name, f.PublicKey, f.Path(KeyFile))
	case err != nil:
		return nil, err
	case PublicKey(key) != f.PublicKey:
		return nil, fmt.Errorf("%s holds the key %s, but this folder was made for %s", f.Path(KeyFile), PublicKey(key), f.PublicKey)
	}
	if _, inMemory := key.(ed25519.PrivateKey); !inMemory && !f.MayUseAgent() {
		return nil, f.notInMemory()
	}
	return key, nil
}

// MayUseAgent reports whether the folder's key may be in an agent. Other nodes sign too often.
func (f *Folder) MayUseAgent() bool {
	self, _ := roster.ParseName(f.Name)
	return self.Role == roster.Certifier || self.Role == roster.Operator
}

// Key reads the folder's private key, which must not be in an agent.
func (f *Folder) Key() (ed25519.PrivateKey, error) {
	key, err := f.Signer()
	inMemory, ok := key.(ed25519.PrivateKey)
	if err == nil && !ok {
		err = f.notInMemory()
	}
	return inMemory, err
}

func (f *Folder) notInMemory() error {
	return fmt.Errorf("%s links to an agent, but %s needs the key itself: only a certifier's and the operator's can be in one", f.Path(KeyFile), f.Name)
}

// sign signs with the folder's key.
func (f *Folder) sign(message []byte) (proof.Signature, error) {
	key, err := f.Signer()
	if err != nil {
		return proof.Signature{}, err
	}
	return signing.By(key, message)
}
