package upgrade

import (
	"crypto"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// ProgramsDir, in a node's folder, has a folder for each staged program, with these two files.
const (
	ProgramsDir = "programs"
	programFile = "keelstone"
	consentFile = "consent.json"
)

// consent is the word of a node's own operator that it may run a file. The network's
// operator writes the folder, so it counts only under a key that the node's operator holds.
type consent struct {
	Version   int             `json:"version"`
	Program   roster.Program  `json:"program"`
	SHA256    proof.Hash      `json:"sha256"`
	Signature proof.Signature `json:"signature"`
}

func (c consent) message(f *config.Folder) []byte {
	p := c.Program
	return fmt.Appendf(nil, "keelstone/stage1 %s %s %d %d %d %s", f.Network.ID, c.SHA256, p.Protocol, p.OldestFormat, p.NewestFormat, p.Name)
}

// consentKey is the node's key, except that the network's operator makes a checker's.
func consentKey(f *config.Folder) (crypto.Signer, error) {
	if f.Self().Role != roster.Checker {
		return f.Signer()
	}
	key, err := f.AttestKey()
	if key == nil && err == nil {
		err = fmt.Errorf("it has no %s: run `keelstone checker approve` first", config.AttestKeyFile)
	}
	return key, err
}

func programsOf(f *config.Folder) string {
	return filepath.Join(config.WritableDir(f.Dir), ProgramsDir)
}

var unsafeInName = regexp.MustCompile(`[^A-Za-z0-9.+-]+`)

func dirOf(f *config.Folder, p roster.Program) string {
	return filepath.Join(programsOf(f), fmt.Sprintf("%.100s_%d", unsafeInName.ReplaceAllString(p.Name, "_"), p.Protocol))
}

func readConsent(f *config.Folder, dir string) (c consent, err error) {
	if err := config.ReadJSON(filepath.Join(dir, consentFile), &c); err != nil {
		return c, err
	}
	key, err := consentKey(f)
	if err == nil && !config.PublicKey(key).Verify(c.message(f), c.Signature) {
		err = fmt.Errorf("%s was not staged with this node's key", dir)
	}
	return c, err
}

// rawConsent is cheap enough to poll. It is empty if there is none.
func rawConsent(f *config.Folder, p roster.Program) []byte {
	data, _ := os.ReadFile(filepath.Join(dirOf(f, p), consentFile))
	return data
}

// Staged lists the programs to which a node's operator has consented.
func Staged(f *config.Folder) (programs []roster.Program) {
	entries, _ := os.ReadDir(programsOf(f)) // what cannot be read cannot be run
	for _, e := range entries {
		if c, err := readConsent(f, filepath.Join(programsOf(f), e.Name())); err == nil {
			programs = append(programs, c.Program)
		}
	}
	return programs
}

var errNotStaged = errors.New("it is not staged")

// find returns the path of a staged program, if that still has the bytes that were staged.
func find(f *config.Folder, p roster.Program) (string, error) {
	c, err := readConsent(f, dirOf(f, p))
	if errors.Is(err, os.ErrNotExist) || err == nil && c.Program != p {
		err = errNotStaged
	}
	if err != nil {
		return "", err
	}
	path := filepath.Join(dirOf(f, p), programFile)
	hash, err := hashOf(path)
	if err == nil && hash != c.SHA256 {
		err = fmt.Errorf("%s has changed since it was staged", path)
	}
	return path, err
}

func hashOf(path string) (proof.Hash, error) {
	hash := sha256.New()
	err := copyFrom(path)(hash)
	return proof.Hash(hash.Sum(nil)), err
}

func copyFrom(path string) func(io.Writer) error {
	return func(to io.Writer) error {
		file, err := sudo.OpenFile(path, os.O_RDONLY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(to, file)
		return err
	}
}

// keep stages the file at source, which has that hash, as a program.
func keep(f *config.Folder, source string, hash proof.Hash, p roster.Program) error {
	key, err := consentKey(f)
	if err != nil {
		return err
	}
	dir := dirOf(f, p)
	if err := sudo.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// One user's nodes share the file, and so its pages in memory too.
	if path := filepath.Join(dir, programFile); !sameOwner(source, dir) || sudo.Link(source, path) != nil {
		if err := disk.ReplacePath(path, 0o755, copyFrom(source)); err != nil {
			return err
		}
	}
	c := consent{Version: config.Version, Program: p, SHA256: hash}
	if c.Signature, err = signing.By(key, c.message(f)); err != nil {
		return err
	}
	return errors.Join(config.WriteJSON(filepath.Join(dir, consentFile), c), config.SyncDir(programsOf(f)), config.SyncDir(config.WritableDir(f.Dir)))
}

func sameOwner(file, dir string) bool {
	a, errA := os.Lstat(file)
	b, errB := os.Stat(dir)
	return errA == nil && errB == nil && a.Mode().IsRegular() && a.Sys().(*syscall.Stat_t).Uid == b.Sys().(*syscall.Stat_t).Uid
}

// unstageFormer withdraws consent to the programs that finished upgrades have left, so that no roster can bring one back.
func unstageFormer(f *config.Folder, r roster.Release) (err error) {
	left := r.Former
	if fix := readFix(f); fix.For != r.Program && slices.Contains(left, fix.For) {
		left = append(slices.Clone(left), fix.Program)
	}
	for _, p := range left {
		if !r.Unfinished && dirOf(f, p) != dirOf(f, r.Program) {
			err = errors.Join(err, os.RemoveAll(dirOf(f, p)))
		}
	}
	return err
}
