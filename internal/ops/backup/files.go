package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/store/outline"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// A backup takes only names that it knows, so no stray secret gets in.
var (
	keyFiles = []string{config.KeyFile, config.TLSKeyFile, setup.AuthorityKeyFile}
	// config.json is last: until it is restored, a folder is not a node's.
	settingFiles = []string{
		config.NetworkFile, config.GenesisFile, config.TrustFile, setup.OwnFile, setup.FormerArchivesFile, config.RosterFile, config.ChainFile,
		config.TLSCertFile, setup.ReachedFile, setup.DisplacedFile, config.MovesFile, config.AdmittedFile, config.TokensFile, config.UpFile, config.ShareFile, config.ConfigFile,
	}
)

// allowed reports whether a backup may hold a file of this name. Consent is
// neither taken nor restored, since it may have been withdrawn, but a backup by
// an earlier release holds its file.
func allowed(name string) bool {
	if slices.Contains(keyFiles, name) || slices.Contains(settingFiles, name) || name == config.ApprovedFile {
		return true
	}
	return fs.ValidPath(name) && strings.HasPrefix(name, config.DataDir+"/") && !strings.ContainsRune(name, 0)
}

// present returns those of names that are in the folder.
func present(f *config.Folder, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !config.Exists(f.Path(name)) })
}

// dataFiles lists what a node has stored, in order of name. Unless deep is set, it leaves out folders.
func dataFiles(f *config.Folder, deep bool) (names []string, err error) {
	if !config.Exists(f.Path(config.DataDir)) {
		return nil, nil
	}
	err = fs.WalkDir(os.DirFS(f.Path(config.DataDir)), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case name == lostAndFound || name == config.SpareDir || name == outline.Dir: // the leaves give the outline again
			return fs.SkipDir
		case err == nil && entry.IsDir() && name != "." && !deep:
			return fs.SkipDir
		case err != nil || entry.IsDir() || strings.HasSuffix(name, disk.TempSuffix):
		case !entry.Type().IsRegular():
			return errors.New(filepath.Join(f.Path(config.DataDir), name) + " is not a plain file, so it cannot be copied")
		default:
			names = append(names, path.Join(config.DataDir, name))
		}
		return err
	})
	return names, err
}

// lockData keeps out a node that comes to a data folder from another folder, and so by another pid file.
func lockData(data string) (unlock func(), err error) {
	lock, err := pidfile.LockDir(data)
	if errors.Is(err, fs.ErrNotExist) {
		return func() {}, nil
	}
	return func() { lock.Close() }, err
}

// lostAndFound is at the top of a new file system, and readable only by root.
const lostAndFound = "lost+found"

// missingKeys names the keys that the folder needs, and lacks.
func missingKeys(f *config.Folder) []string {
	needed := []string{config.KeyFile}
	if config.Exists(f.Path(config.TLSCertFile)) {
		needed = append(needed, config.TLSKeyFile)
	}
	if f.Self().Role == roster.Operator && f.Network.CA != "" {
		needed = append(needed, setup.AuthorityKeyFile)
	}
	return slices.DeleteFunc(needed, func(name string) bool { return config.Exists(f.Path(name)) })
}

// CreateFile durably makes a file that only its owner can read. It has its name
// only once it is whole, and never replaces another.
func CreateFile(name string, write func(io.Writer) error) error {
	err := disk.CreatePath(name, 0o600, write)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and is never overwritten: choose another name", name)
	}
	return err
}

// manifestOf reads only the start of a backup.
func manifestOf(name string) (Manifest, error) {
	file, err := sudo.Open(name)
	if err != nil {
		return Manifest{}, err
	}
	defer file.Close()
	r, err := newReader(file)
	if err != nil {
		return Manifest{}, err
	}
	return r.Manifest, nil
}
