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

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newKeygenCommand) }

func newKeygenCommand() *cobra.Command {
	var out, scheme string
	var wallet client.Options
	cmd := &cobra.Command{
		Use:   "keygen --out KEY",
		Short: "Make a key for an owner, or for a certifier",
		Long: `Makes a key, writes it as PEM that only you can read, and prints its public half.
It never overwrites. An owner may use either scheme, and a certifier only ed25519.

Outside a node's folder, it also starts the key's record of sends, the folder KEY.sent.
Only a record that has seen a key's whole life lets spend say "refused" or "expired".
Move the two together. A copy of the record gives "unknown" in their place.`,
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
			_, err = config.Load(filepath.Dir(out))
			ofNode := err == nil
			if ofNode { // anywhere else, root's key stays root's
				sudo.Begin()
			}
			if err := config.WriteKey(out, key); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists, and keygen never overwrites: choose another --out", out)
			} else if err != nil {
				return err
			}
			if wallet.Sent == nil && !ofNode {
				wallet.Sent = client.Folder(out + recordSuffix)
			}
			if wallet.Sent != nil {
				if err := client.NoteNewKey(wallet.Sent, public); err != nil {
					return fmt.Errorf("wrote %s, but could not start its record: %w", out, err)
				}
			}
			return emit(cmd, map[string]proof.Owner{"public_key": public}, fmt.Sprintf("wrote %s\npublic key  %s", out, public))
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `file` to write the private key to")
	cmd.Flags().StringVar(&scheme, "scheme", "ed25519", "the signature `scheme`: ed25519 or p256")
	cmd.Flags().Var(recordFlag{&wallet}, "record", "the `folder` that spend will be given as this key's record (default KEY"+recordSuffix+")")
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
