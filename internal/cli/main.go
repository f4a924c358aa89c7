// Package cli is the keelstone program's command line. Each command has a file of its own, which
// holds only its flags and its printing. It is not in package main, so that tests can run it in-process.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/sys/release"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// Exit codes. spend has four more.
const (
	exitError = 1
	exitUsage = 2
)

// The groups in which help lists the commands.
const (
	groupRun     = "run"
	groupUse     = "use"
	groupOperate = "operate"
	groupKeep    = "keep"
)

type registration struct {
	group string
	build func() *cobra.Command
}

var commands []registration

// register adds a command. Each command's file calls it from init.
func register(group string, build func() *cobra.Command) {
	commands = append(commands, registration{group, build})
}

// exitCode ends a command that has already printed its result.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprint("exit code ", int(c)) }

// usageError is a mistake in a command line that only the command can see.
type usageError struct{ error }

func usagef(format string, a ...any) error { return usageError{fmt.Errorf(format, a...)} }

// Main runs the process's command line, and exits.
func Main() {
	log.SetFlags(0) // what a library logs reads like our own warnings
	log.SetPrefix("keelstone: ")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	return Run(ctx, args, os.Stdin, stdout, stderr)
}

// Run runs one command until it or ctx ends, and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRoot()
	root.SetIn(stdin)
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	started := false
	noteStart(root, &started)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if code, ok := errors.AsType[exitCode](err); ok {
		return int(code)
	}
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	stdout, stderr = root.OutOrStdout(), root.ErrOrStderr()
	fmt.Fprintln(stderr, "keelstone:", err)
	if wantsJSON(cmd) || slices.Contains(args, "--json") { // parsing stops at a bad flag
		_ = emitJSON(stdout, map[string]string{"error": err.Error()}) // standard error already has it
	}
	if _, usage := errors.AsType[usageError](err); usage || !started {
		fmt.Fprintf(stderr, "See `%s --help`.\n", cmd.CommandPath())
		return exitUsage
	}
	return exitError
}

// noteStart sets started when a command begins its work. Any error before that
// is about the command line.
func noteStart(cmd *cobra.Command, started *bool) {
	work := cmd.RunE
	if work == nil {
		work = func(cmd *cobra.Command, _ []string) error {
			cmd.SetOut(cmd.ErrOrStderr())
			return errors.Join(cmd.Help(), exitCode(exitUsage))
		}
	}
	if cmd.Args == nil && cmd.HasParent() {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		*started = true
		return work(cmd, args)
	}
	for _, sub := range cmd.Commands() {
		noteStart(sub, started)
	}
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "keelstone",
		Short: "Certify, exactly once and with a proof, that a state is spent",
		Example: `  keelstone demo
  keelstone up --dir net
  keelstone status --network net/network.json`,
		Version:       release.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print one JSON object on standard output")
	root.PersistentPreRun = func(cmd *cobra.Command, _ []string) {
		for ; cmd != nil; cmd = cmd.Parent() {
			if cmd.GroupID == groupOperate || cmd.GroupID == groupKeep {
				sudo.Begin()
			}
		}
	}
	root.AddGroup(
		&cobra.Group{ID: groupRun, Title: "Run a network:"},
		&cobra.Group{ID: groupUse, Title: "Use a network:"},
		&cobra.Group{ID: groupOperate, Title: "Change a network:"},
		&cobra.Group{ID: groupKeep, Title: "Look after nodes:"},
	)
	for _, r := range commands {
		cmd := r.build()
		cmd.GroupID = r.group
		root.AddCommand(cmd)
	}
	readDecimal(root)
	return root
}
