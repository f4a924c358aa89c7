package config

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// The network's operator writes a certifier's folder, and must not be able to
// change the committee alone. So consent is a signature by the one thing in the
// folder that did not come from them: the certifier's key.
const (
	unsignedVersion = 1 // a bare list of keys, which anyone could write
	consentVersion  = 2
	consentDomain   = "keelstone/consent2"
)

// consentFile is approved.json.
type consentFile struct {
	Version int `json:"version"`
	// Epoch is the one that may end by handing over to Committee.
	Epoch     uint32          `json:"epoch"`
	Committee proof.Committee `json:"committee"`
	Signature proof.HexBytes  `json:"signature"`
}

// Consent is a certifier's agreement that Epoch may end by handing over to Next.
// The zero Consent agrees to nothing, as no committee has empty seats.
type Consent struct {
	Epoch uint32
	Next  proof.Committee
}

// Fingerprint covers all that the folder takes on trust: the genesis, which names
// the network, and the first committee. Later committees follow from those. A
// network's ID does not do that job, as it is a random number that any file can repeat.
func (f *Folder) Fingerprint() proof.Hash {
	genesis := f.Network.Genesis.Hash()
	return sha256.Sum256(f.Network.Committee.Append(append([]byte("keelstone/fingerprint1"), genesis[:]...)))
}

func (f *Folder) consentMessage(c Consent) []byte {
	fingerprint := f.Fingerprint()
	message := append([]byte(consentDomain), fingerprint[:]...)
	message = binary.BigEndian.AppendUint32(message, c.Epoch)
	return c.Next.Append(message)
}

// Approve signs consent that next may follow the newest committee in f.Network.
// It replaces any earlier consent, and a running certifier sees it at once. To
// approve the sitting committee is to want no change, and withdraws consent.
func (f *Folder) Approve(next proof.Committee) error {
	verifier := proof.NewVerifier(f.Network)
	epoch := verifier.Epoch()
	sitting, _ := verifier.Committee(epoch)
	if err := next.CheckSeating(sitting); err != nil {
		return err
	}
	key, err := f.Key()
	if err != nil {
		return err
	}
	if next == sitting {
		return f.withdraw()
	}
	signature := ed25519.Sign(key, f.consentMessage(Consent{epoch, next}))
	return WriteJSON(f.Path(ApprovedFile), consentFile{consentVersion, epoch, next, signature})
}

func (f *Folder) withdraw() error {
	if err := sudo.RemoveAll(f.Path(ApprovedFile)); err != nil {
		return err
	}
	return SyncDir(WritableDir(f.Dir))
}

// Consent returns what this certifier's key has agreed to. With no file, or an
// unsigned one, that is nothing.
func (f *Folder) Consent() (Consent, error) {
	data, err := ReadText(f.Path(ApprovedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return Consent{}, nil
	}
	if err != nil {
		return Consent{}, err
	}
	consent, err := f.openConsent(data)
	if err != nil {
		return Consent{}, fmt.Errorf("%s counts for nothing, so delete it or run `keelstone certifier approve` again: %w", f.Path(ApprovedFile), err)
	}
	return consent, nil
}

func (f *Folder) openConsent(data []byte) (Consent, error) {
	var file consentFile
	if err := json.Unmarshal(data, &file); err != nil {
		return Consent{}, err
	}
	if file.Version == unsignedVersion {
		return Consent{}, nil
	}
	if file.Version != consentVersion {
		return Consent{}, fmt.Errorf(`"version" is %d, and this release reads version %d`, file.Version, consentVersion)
	}
	consent := Consent{file.Epoch, file.Committee}
	if len(file.Signature) != ed25519.SignatureSize || !f.PublicKey.Verify(f.consentMessage(consent), proof.Signature(file.Signature)) {
		return Consent{}, errors.New("this certifier's key did not sign it for this network")
	}
	return consent, nil
}
