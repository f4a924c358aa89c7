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
// Its methods may be called at the same time, and must return once their context ends. In a database it is one table, with the key (account, name).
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
func (f Folder) Put(ctx context.Context, account, name string, data []byte) error {
	_, err := until(ctx, func() (any, error) { return nil, f.write(account, name, data) })
	return err
}

func (f Folder) write(account, name string, data []byte) error {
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
func (f Folder) Get(ctx context.Context, account, name string) ([]byte, error) {
	data, err := until(ctx, func() ([]byte, error) { return os.ReadFile(f.path(account, name)) })
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, unlessMissing(err)
}

// List implements Store.
func (f Folder) List(ctx context.Context, account string) (names []string, err error) {
	entries, err := until(ctx, func() ([]os.DirEntry, error) { return os.ReadDir(f.path(account, "")) })
	for _, entry := range entries {
		if isName(entry.Name()) { // and not a write that was cut short
			names = append(names, entry.Name())
		}
	}
	return names, unlessMissing(err)
}

// Delete implements Store.
func (f Folder) Delete(ctx context.Context, account, name string) error {
	_, err := until(ctx, func() (any, error) { return nil, os.Remove(f.path(account, name)) })
	return unlessMissing(err)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// until waits for work that cannot be interrupted, such as a hung disk's or a chip's, but
// not past the context's end. The work may then still be done later, as after any failure.
func until[T any](ctx context.Context, work func() (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
