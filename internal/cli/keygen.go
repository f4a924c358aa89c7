package cli

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newKeygenCommand) }

func newKeygenCommand() *cobra.Command {
	var out, scheme string
	cmd := &cobra.Command{
		Use:   "keygen --out KEY",
		Short: "Make a key for an owner, or for a certifier",
		Long: `Makes a key, writes it as PEM that only you can read, and prints its public half.
It never overwrites. An owner may use either scheme, and a certifier only ed25519.`,
		Example: `  keelstone keygen --out alice.key`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			key, err := newKey(scheme)
			if err != nil {
				return err
			}
			public, err := proof.NewOwner(key.Public())
			if err != nil {
				return err
			}
			if _, err := config.Load(filepath.Dir(out)); err == nil { // anywhere else, root's key stays root's
				sudo.Begin()
			}
			if err := config.WriteKey(out, key); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists, and keygen never overwrites: choose another --out", out)
			} else if err != nil {
				return err
			}
			return emit(cmd, map[string]proof.Owner{"public_key": public}, fmt.Sprintf("wrote %s\npublic key  %s", out, public))
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `file` to write the private key to")
	cmd.Flags().StringVar(&scheme, "scheme", "ed25519", "the signature `scheme`: ed25519 or p256")
	require(cmd, "out")
	return cmd
}

func newKey(scheme string) (crypto.Signer, error) {
	switch scheme {
	case "ed25519":
		return config.NewKey(), nil
	case "p256":
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	return nil, usagef("--scheme is %q, want ed25519 or p256", scheme)
}
