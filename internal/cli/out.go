package cli

import (
	"bytes"
	"encoding/asn1"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

// proofOut is the --out flag of the commands that can save their proof.
type proofOut string

func (o *proofOut) add(cmd *cobra.Command) {
	cmd.Flags().StringVar((*string)(o), "out", "", "write the proof to this `file`, for keelstone verify")
	cmd.PreRun = func(*cobra.Command, []string) { o.reserveStdout(cmd) }
}

// reserveStdout sends the outcome's text to standard error, if the file is standard output. The object of --json stays where programs read it.
func (o proofOut) reserveStdout(cmd *cobra.Command) {
	if o.ownStream() == os.Stdout && !wantsJSON(cmd) {
		cmd.SetOut(cmd.ErrOrStderr())
	}
}

// check refuses, before anything is sent, a file that cannot or must not be written.
func (o proofOut) check() error {
	old, err := o.replaced()
	if err == nil && reportText.Match(old) {
		return fmt.Errorf("%s holds reports of sales, which --out would destroy: choose another file", o)
	}
	return err
}

// replaced is check for a command that keeps reports. It returns the text that a write would replace.
func (o proofOut) replaced() (old []byte, err error) {
	if o == "" || o.ownStream() != nil {
		return nil, nil
	}
	if info, err := os.Stat(filepath.Dir(string(o))); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("cannot write %s: its folder does not exist", o)
	}
	info, err := os.Stat(string(o))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, mayCreate(string(o))
	case err != nil:
		return nil, err
	case info.Mode()&fs.ModeNamedPipe != 0: // to open and close it would end its reader
		return nil, nil
	case !o.replaces(info):
		return nil, o.appendBytes(nil)
	}
	target, err := filepath.EvalSymlinks(string(o))
	if err == nil {
		err = mayCreate(target)
	}
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(string(o), os.O_RDWR, 0) // replacing it would pass over its permissions
	if err != nil {
		return nil, err
	}
	file.Close()
	if old, err = config.ReadText(string(o)); err != nil {
		return nil, err
	}
	if what := irreplaceable(target, old); what != "" {
		return nil, fmt.Errorf("%s %s, which --out would destroy: choose another file", o, what)
	}
	return old, nil
}

// irreplaceable says why a file may be the only copy of something, if it may.
func irreplaceable(path string, text []byte) string {
	_, notNetwork := proof.LoadNetwork(path)
	absolute, _ := filepath.Abs(path) // or it matches nothing
	switch {
	case holdsKey(text) || holdsKey(bytes.Join(bytes.Fields(text), nil)): // a seed may be written in groups
		return "holds a private key"
	case linkStart.Match(text):
		return "holds vouchers' links"
	case recordPath.MatchString(absolute):
		return "is a wallet's record"
	case notNetwork == nil:
		return "is a network file"
	}
	return ""
}

// linkStart is not fooled by a link's first letters in the middle of a report or an invoice.
var linkStart = regexp.MustCompile(`keelstone(:|%3[Aa])S1NM|(^|[^\w-])S1NM[\w-]{100}`)

var recordPath = regexp.MustCompile(`/[0-9a-f]{32}/[a-z]{1,2}[0-9a-f]{32}[0-9a-z]*$`)

// ownStream returns standard output or standard error, if that is the file.
func (o proofOut) ownStream() *os.File {
	info, err := os.Stat(string(o))
	if err != nil {
		return nil
	}
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if open, err := stream.Stat(); err == nil && os.SameFile(info, open) {
			return stream
		}
	}
	return nil
}

// replaces is false for a pipe or a device, and for a file that the shell has opened, as with /dev/fd/3.
func (o proofOut) replaces(info fs.FileInfo) bool {
	folder, _ := filepath.EvalSymlinks(filepath.Dir(string(o)))
	descriptors, err := filepath.EvalSymlinks("/dev/fd")
	return info.Mode().IsRegular() && (err != nil || folder != descriptors)
}

// lock keeps other commands from replacing a file in the same folder, between this one's read and its write.
func (o proofOut) lock() (unlock func() error, err error) {
	target := string(o)
	if info, err := os.Stat(target); err == nil {
		if o.ownStream() != nil || !o.replaces(info) {
			return func() error { return nil }, nil
		}
		if target, err = filepath.EvalSymlinks(target); err != nil {
			return nil, err
		}
	}
	folder, err := pidfile.LockDir(filepath.Dir(target))
	if err != nil {
		return nil, fmt.Errorf("%s is unchanged, so run this again: %w", o, err)
	}
	return folder.Close, nil
}

func (o proofOut) appendBytes(data []byte) error {
	file, err := os.OpenFile(string(o), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(writeSynced(file, data), file.Close())
}

func writeSynced(file *os.File, data []byte) error {
	if _, err := file.Write(data); err != nil {
		return err
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}

// mayCreate tries whether path's folder takes a new file.
func mayCreate(path string) error {
	probe, err := os.CreateTemp(filepath.Dir(path), ".*"+disk.TempSuffix)
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, err)
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

// keyText finds an armored key, a JSON Web Key's secret, or a key as bare hex.
var keyText = regexp.MustCompile(`PRIVATE KEY|"d"\s*:|^\s*(0x)?([0-9a-fA-F]{64}){1,2}\s*$`)

// holdsKey goes by the file's form, since a key that this program cannot use is still someone's key.
// DER and PKCS #12 are one ASN.1 sequence.
func holdsKey(file []byte) bool {
	var der asn1.RawValue
	rest, err := asn1.Unmarshal(file, &der)
	return keyText.Match(file) || err == nil && len(rest) == 0 && der.Tag == asn1.TagSequence
}

func (o proofOut) write(file *proof.File) error { return o.writeBytes(file.Encode()) }

// writeBytes replaces a named file whole, as it may be the only proof of a spend. It adds to a stream.
func (o proofOut) writeBytes(data []byte) error {
	if o == "" {
		return nil
	}
	if stream := o.ownStream(); stream != nil {
		return writeSynced(stream, data) // opened again, it would have its own offset, and later output would overwrite the proof
	}
	info, err := os.Stat(string(o))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return config.WriteFile(string(o), data, 0o644)
	case err != nil:
		return err
	case !o.replaces(info):
		return o.appendBytes(data)
	}
	target, err := filepath.EvalSymlinks(string(o))
	if err != nil {
		return err
	}
	return config.WriteFile(target, data, info.Mode().Perm())
}
