package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/sys/release"
)

func init() { register(groupKeep, newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Say which build this is, and how it checks signatures on this machine",
		Example: `  keelstone version --json`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			platform, signatures := runtime.GOOS+"/"+runtime.GOARCH, sigcheck.Instructions
			return emit(cmd, map[string]any{
				"version": release.Version(), "commit": release.Commit(), "go": runtime.Version(), "platform": platform, "signatures": signatures,
			}, fmt.Sprintf("keelstone %s (%s, %s, %s signatures)", release.Version(), runtime.Version(), platform, signatures))
		},
	}
}
