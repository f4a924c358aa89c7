package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
)

// recordSuffix turns a key file's name into its record's.
const recordSuffix = ".sent"

// recordFlag is --record: the folder in which a wallet keeps what it has sent, and its newest round.
type recordFlag struct{ options *client.Options }

func (f recordFlag) Type() string   { return "folder" }
func (f recordFlag) String() string { return "" }
func (f recordFlag) Set(path string) error {
	if info, err := os.Stat(path); path == "" || err == nil && !info.IsDir() {
		return usagef("want a folder, which need not exist yet")
	}
	f.options.Sent = client.Folder(path)
	return nil
}

// recordBeside returns a key's own record, or nil if it can have none, as when it comes through a pipe or from a read-only folder.
// A key has no second place for it: one that was empty would hide what the first has.
func recordBeside(keyFile string) client.Sent {
	path, err := filepath.EvalSymlinks(keyFile)
	if err != nil {
		return nil
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	const writable = 2
	if _, err := os.Lstat(path + recordSuffix); errors.Is(err, fs.ErrNotExist) && syscall.Access(filepath.Dir(path), writable) != nil {
		return nil
	}
	return client.Folder(path + recordSuffix)
}

// addReading adds the flags of a command that can answer "unspent".
func (f *networkFlags) addReading(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&f.options.MaxAge, "max-age", 0, "for a mirror: also take an \"unspent\" that no certifiers confirm, from a round this recent")
	cmd.Flags().Var(recordFlag{&f.options}, "record", "keep the newest round in this `folder`, such as a key's record, and take no answer from a network that has gone back")
}
