package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/proof"
)

// ColdStart says whom a certifier waits for after a full stop. See rollback.Config.QuorumStart.
type ColdStart string

// The kinds of cold start. ColdStartAll is the default.
const (
	ColdStartAll    ColdStart = "all"
	ColdStartQuorum ColdStart = "quorum"
)

// ErrQuorumNeedsArchive refuses ColdStartQuorum to a network that has no archive.
var ErrQuorumNeedsArchive = errors.New("--cold-start quorum needs an archive, which stands in for the nodes that are not waited for")

// MarshalText implements encoding.TextMarshaler.
func (c ColdStart) MarshalText() ([]byte, error) { return []byte(c), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *ColdStart) UnmarshalText(text []byte) error {
	kind := ColdStart(strings.ToLower(strings.TrimSpace(string(text))))
	if kind != ColdStartAll && kind != ColdStartQuorum {
		return fmt.Errorf("%q is neither %s nor %s", text, ColdStartAll, ColdStartQuorum)
	}
	*c = kind
	return nil
}

// coldStartFile is ColdStartFile. The network's operator writes a certifier's
// folder, so like any consent it counts only under the certifier's own signature.
type coldStartFile struct {
	Version   int             `json:"version"`
	Serial    int64           `json:"serial,omitzero"`
	ColdStart ColdStart       `json:"cold_start"`
	Signature proof.Signature `json:"signature"`
}

func (f *Folder) coldStartMessage(file coldStartFile) []byte {
	return appendSerial(fmt.Appendf(nil, "keelstone/coldstart1 %s %s", f.Fingerprint(), file.ColdStart), file.Serial)
}

// ColdStart returns what this certifier's key has approved. With no file, or an error, that is ColdStartAll.
func (f *Folder) ColdStart() (ColdStart, error) {
	approval, err := f.ColdStartApproval()
	return cmp.Or(approval.Value, ColdStartAll), err
}

// ColdStartApproval reads ColdStartFile.
func (f *Folder) ColdStartApproval() (none Approval[ColdStart], err error) {
	path := f.writtenOrGiven(ColdStartFile)
	var file coldStartFile
	err = ReadJSON(path, &file)
	if errors.Is(err, fs.ErrNotExist) {
		return none, nil
	}
	if err == nil && !f.PublicKey.Verify(f.coldStartMessage(file), file.Signature) {
		err = fmt.Errorf("%s: %w", path, errNotSigned)
	}
	if err != nil {
		return none, fmt.Errorf("%w\nIt counts for nothing: run `keelstone certifier approve --cold-start` again", err)
	}
	return Approval[ColdStart]{file.ColdStart, true, file.Serial}, nil
}

// ApproveColdStart signs this certifier's choice, in place of any earlier one. A running certifier sees it at once.
func (f *Folder) ApproveColdStart(kind ColdStart) (err error) {
	present, _ := f.ColdStartApproval() // this is also how a damaged one is replaced
	file := coldStartFile{Version: Version, Serial: f.nextSerial(floors.ColdStart, present.Serial), ColdStart: kind}
	if file.Signature, err = f.sign(f.coldStartMessage(file)); err != nil {
		return err
	}
	return WriteJSON(f.Path(ColdStartFile), file)
}
