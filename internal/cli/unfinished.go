package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keelstone.example/keelstone/internal/ops/operator"
)

// unfinished is what a change that has failed says.
type unfinished struct {
	Error string   `json:"error"`
	Done  []string `json:"done"`
	// Next is the command that finishes the change. There is none if it was refused, or if Error asks for a choice.
	Next *string `json:"next"`
}

// explain says how a change ended whose work failed with err. ctx is the one that the work had.
func (f *operatorFlags) explain(ctx context.Context, cmd *cobra.Command, err error, p operator.Progress) unfinished {
	u := unfinished{Error: err.Error(), Done: append([]string{}, p.Done...)}
	if ended := ctx.Err(); ended != nil {
		cause := "interrupted"
		if errors.Is(ended, context.DeadlineExceeded) {
			cause = fmt.Sprint("timed out after ", f.timeout)
		}
		if strings.Contains(u.Error, ended.Error()) {
			u.Error = strings.ReplaceAll(u.Error, ended.Error(), cause)
		} else {
			u.Error = cause + ": " + u.Error
		}
	}
	if _, choice := errors.AsType[operator.ChoiceError](err); !choice && (p.Resumable || ctx.Err() != nil || operator.Passing(err)) {
		u.Next = new(sameCommand(cmd))
	}
	return u
}

// report prints u, and ends the command.
func (u unfinished) report(cmd *cobra.Command) error {
	text := u.Error + "\nThe network is as it was."
	if len(u.Done) > 0 {
		text = u.Error + "\nSo far:\n  " + strings.Join(u.Done, "\n  ")
	}
	if u.Next != nil {
		text += "\nTo finish, run:\n  " + *u.Next
	}
	warn(cmd, "%s", text)
	if wantsJSON(cmd) {
		_ = emitJSON(cmd.OutOrStdout(), u) // standard error already has it
	}
	return exitCode(exitError)
}

// sameCommand returns cmd's line for a shell, without the timeout that may have cut it short.
func sameCommand(cmd *cobra.Command) string {
	words := []string{cmd.CommandPath()}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		for _, value := range values {
			switch {
			case flag.Name == "timeout" || flag.Name == "json":
			case flag.NoOptDefVal == "":
				words = append(words, "--"+flag.Name, shellWord(value))
			case value == flag.NoOptDefVal:
				words = append(words, "--"+flag.Name)
			}
		}
	})
	for _, arg := range cmd.Flags().Args() {
		words = append(words, shellWord(arg))
	}
	return strings.Join(words, " ")
}

var plainWord = regexp.MustCompile(`^[\w@%+:,./-]+$`)

func shellWord(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
