package voucher

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"keelstone.example/keelstone/client/files"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Store keeps wallets' encrypted records. It can lose or withhold vouchers, but can neither read nor spend them.
// Its methods may be called at the same time. In a database it is one table, with the key (account, name).
//
// Accounts and names are up to 80 lower-case letters and digits. Whoever knows an account can delete its
// records, so keep it out of logs.
type Store interface {
	// Put adds or replaces a record, whole. It returns once that would survive a power cut.
	Put(ctx context.Context, account, name string, data []byte) error
	// Get returns a record, or nil if there is none.
	Get(ctx context.Context, account, name string) ([]byte, error)
	// List returns the names of an account's records, in any order.
	List(ctx context.Context, account string) ([]string, error)
	// Delete removes a record, if it is there. That need not be durable.
	Delete(ctx context.Context, account, name string) error
}

var isName = regexp.MustCompile(`^[a-z0-9]{1,80}$`).MatchString

// Folder is a Store with a file for each record, in a folder that it makes when it first writes.
type Folder string

// path hashes the account, since paths turn up in error messages.
func (f Folder) path(account, name string) string {
	return filepath.Join(string(f), fmt.Sprintf("%.16x", sha256.Sum256([]byte(account))), name)
}

// Put implements Store.
func (f Folder) Put(_ context.Context, account, name string, data []byte) error {
	if err := os.MkdirAll(f.path(account, ""), 0o700); err != nil {
		return err
	}
	// Each time, since whoever made the two folders may not have synced their names yet.
	if err := errors.Join(disk.OS(string(f)).SyncDir("."), disk.SyncName(string(f))); err != nil {
		return err
	}
	return files.Replace(f.path(account, name), data)
}

// Get implements Store.
func (f Folder) Get(_ context.Context, account, name string) ([]byte, error) {
	data, err := os.ReadFile(f.path(account, name))
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, unlessMissing(err)
}

// List implements Store.
func (f Folder) List(_ context.Context, account string) (names []string, err error) {
	entries, err := os.ReadDir(f.path(account, ""))
	for _, entry := range entries {
		if isName(entry.Name()) { // and not a write that was cut short
			names = append(names, entry.Name())
		}
	}
	return names, unlessMissing(err)
}

// Delete implements Store.
func (f Folder) Delete(_ context.Context, account, name string) error {
	return unlessMissing(os.Remove(f.path(account, name)))
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
