package config

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/floors"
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
	Version int   `json:"version"`
	Serial  int64 `json:"serial,omitzero"`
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

func (f *Folder) consentMessage(c Consent, serial int64) []byte {
	fingerprint := f.Fingerprint()
	message := append([]byte(consentDomain), fingerprint[:]...)
	message = binary.BigEndian.AppendUint32(message, c.Epoch)
	return appendSerial(c.Next.Append(message), serial)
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
	if _, err := f.Signer(); err != nil {
		return err
	}
	if next == sitting {
		return f.withdraw()
	}
	present, _ := f.ConsentApproval() // this is also how a damaged one is replaced
	serial := f.nextSerial(floors.Committee, present.Serial)
	signature, err := f.sign(f.consentMessage(Consent{epoch, next}, serial))
	if err != nil {
		return err
	}
	return WriteJSON(f.Path(ApprovedFile), consentFile{consentVersion, serial, epoch, next, signature[:]})
}

func (f *Folder) withdraw() error {
	if err := sudo.RemoveAll(f.Path(ApprovedFile)); err != nil {
		return err
	}
	return SyncDir(WritableDir(f.Dir))
}

// Consent returns what this certifier's key has agreed to. With no file, an
// unsigned one, or one that the node has learned was withdrawn, that is nothing.
func (f *Folder) Consent() (Consent, error) {
	approval, err := f.ConsentApproval()
	if approval.Filed && !floors.Reaches(approval.Serial, f.floor(floors.Committee)) {
		return Consent{}, nil
	}
	return approval.Value, err
}

// ConsentApproval reads ApprovedFile.
func (f *Folder) ConsentApproval() (none Approval[Consent], err error) {
	data, err := ReadText(f.Path(ApprovedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	}
	if err != nil {
		return none, err
	}
	consent, err := f.openConsent(data)
	if err != nil {
		return none, fmt.Errorf("%s counts for nothing, so delete it or run `keelstone certifier approve` again: %w", f.Path(ApprovedFile), err)
	}
	return consent, nil
}

func (f *Folder) openConsent(data []byte) (none Approval[Consent], err error) {
	var file consentFile
	if err := json.Unmarshal(data, &file); err != nil {
		return none, err
	}
	if file.Version == unsignedVersion {
		return none, nil
	}
	if file.Version != consentVersion {
		return none, fmt.Errorf(`"version" is %d, and this release reads version %d`, file.Version, consentVersion)
	}
	consent := Consent{file.Epoch, file.Committee}
	if len(file.Signature) != ed25519.SignatureSize || !f.PublicKey.Verify(f.consentMessage(consent, file.Serial), proof.Signature(file.Signature)) {
		return none, errors.New("this certifier's key did not sign it for this network")
	}
	return Approval[Consent]{consent, true, file.Serial}, nil
}
