package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/ops/upgrade"
)

// rerunHelp ends the help of every command that publishes a roster.
const rerunHelp = `

If it fails, it says what it has done, and what to run next. If it is killed, run it
again: it carries on where it stopped.`

// operatorFlags are the flags of the commands that use the network operator's key.
type operatorFlags struct {
	dir          string
	timeout      time.Duration
	allowFragile bool
}

func (f *operatorFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.dir, "dir", "", "the `folder` that init wrote, with operator/ in it")
	cmd.Flags().DurationVar(&f.timeout, "timeout", 0, "stop waiting after this long (default: never)")
	require(cmd, "dir")
}

// addPlacing is add for a command that puts nodes on machines.
func (f *operatorFlags) addPlacing(cmd *cobra.Command) {
	f.add(cmd)
	allowFragileFlag(cmd, &f.allowFragile)
}

// checkProgram reports why this program must not give a command. A rotation heeds only
// a release that this folder signed, since any other may be a thief's.
func checkProgram(cmd *cobra.Command, o *operator.Operator) error {
	err := upgrade.CheckCommand(o.Roster.Release, cmd.Parent().Name() == "upgrade")
	if err == nil || cmd.Name() != "rotate" {
		return err
	}
	own, err := o.Own()
	if err != nil {
		return err
	}
	return upgrade.CheckCommand(own.Release, false)
}

// run makes a change to the network, and prints its result and text. If that fails, it says how far it came.
func (f *operatorFlags) run(cmd *cobra.Command, work func(context.Context, *operator.Operator) (any, string, error)) error {
	o, err := operator.Open(f.dir)
	if err != nil {
		return err
	}
	ctx := cmd.Context()
	if f.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeout)
		defer cancel()
	}
	bar := newProgress(cmd)
	o.Waiting, o.AllowFragile = bar.show, f.allowFragile
	o.Say = func(line string) {
		bar.clear()
		say(cmd, "%s", line)
	}
	if err := checkProgram(cmd, o); err != nil {
		return errors.Join(err, o.Close())
	}
	known := risksOf(o.Folder)
	result, text, err := work(ctx, o)
	if err := o.TendMachines(ctx); err != nil {
		warn(cmd, "%v", err)
	}
	bar.clear()
	for _, risk := range risksOf(o.Folder) {
		if !slices.Contains(known, risk) {
			warn(cmd, "%s", risk)
		}
	}
	progress, errClose := o.Progress(), o.Close()
	switch {
	case err != nil:
		return f.explain(ctx, cmd, errors.Join(err, errClose), progress).report(cmd)
	case errClose != nil: // the same command would now make another change
		return unfinished{errClose.Error(), []string{text}, new("keelstone roster publish --dir " + shellWord(f.dir))}.report(cmd)
	}
	return emit(cmd, result, text)
}

// edit is run for work that only writes files, and publishes nothing.
func (f *operatorFlags) edit(cmd *cobra.Command, work func(*operator.Operator) (any, string, error)) error {
	o, err := operator.Open(f.dir)
	if err != nil {
		return err
	}
	o.Say = func(line string) { say(cmd, "%s", line) }
	result, text, err := work(o)
	if err := errors.Join(err, o.Close()); err != nil {
		return err
	}
	return emit(cmd, result, text)
}

// readHosts reads the file that --hosts names. It returns nil if there is none.
func readHosts(path string) ([]setup.Host, error) {
	if path == "" {
		return nil, nil
	}
	return parseFile(path, setup.ParseHosts)
}

// checkHostNames checks the names that flags gave. An empty one was not given.
func checkHostNames(names ...string) error {
	for _, name := range names {
		if err := setup.CheckHostName(name); name != "" && err != nil {
			return usageError{err}
		}
	}
	return nil
}

// loadFolders loads node folders that must all be of one role.
func loadFolders(dirs []string, role roster.Role) ([]*config.Folder, error) {
	var folders []*config.Folder
	for _, dir := range dirs {
		f, err := config.Load(dir)
		if err != nil {
			return nil, err
		}
		if f.Self().Role != role {
			return nil, fmt.Errorf("%s is not a %v's folder", dir, role)
		}
		folders = append(folders, f)
	}
	return folders, nil
}

// newGroupCommand returns a command that only holds others.
func newGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Example: subcommands[0].Example}
	cmd.AddCommand(subcommands...)
	return cmd
}
