package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newKeygenCommand) }

func newKeygenCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "keygen --out KEY",
		Short: "Make a key for an owner, or for a certifier",
		Long: `Makes an Ed25519 key, writes it as PEM that only you can read, and prints its
public half. It never overwrites.`,
		Example: `  keelstone keygen --out alice.key`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			key := config.NewKey()
			if err := config.WriteKey(out, key); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists, and keygen never overwrites: choose another --out", out)
			} else if err != nil {
				return err
			}
			public := config.PublicKey(key)
			return emit(cmd, map[string]proof.PublicKey{"public_key": public}, fmt.Sprintf("wrote %s\npublic key  %s", out, public))
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `file` to write the private key to")
	require(cmd, "out")
	return cmd
}
