package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/crypto/keyagent"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("key", "Keep a certifier's or the operator's key in a hardware module", newKeyLinkCommand())
	})
}

func newKeyLinkCommand() *cobra.Command {
	var out, named string
	var agents []string
	cmd := &cobra.Command{
		Use:   "link --agent SOCKET --out FILE",
		Short: "Write a key file that holds no secret, for a key in an ssh-agent",
		Long: `Checks that each agent signs with an Ed25519 key, writes a file that names the two, and
prints the public key. That file serves as a certifier's or the operator's node.key.
It never overwrites.

In such a folder, the key is the folder's. Elsewhere it is --public-key, or the agent's only one.
With more than one --agent, a certifier keeps the first for its votes, and goes on if one fails.`,
		Example: `  keelstone key link --agent /run/keelstone-agent/socket --out node.key`,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			for i := range agents {
				if agents[i], err = filepath.Abs(agents[i]); err != nil {
					return err
				}
			}
			folder, _ := config.Load(filepath.Dir(out)) // it need be in none
			if folder != nil {
				sudo.Begin()
			}
			if filepath.Base(out) != config.KeyFile {
				folder = nil
			}
			public, err := keyToLink(folder, named, agents[0])
			if err != nil {
				return err
			}
			if err := checkAgents(public, agents); err != nil {
				return err
			}
			if err := config.WriteSigner(out, keyagent.New(public, agents...)); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists, and may be a key's only copy: move it away first, or choose another --out", out)
			} else if err != nil {
				return err
			}
			return emit(cmd, map[string]proof.PublicKey{"public_key": public}, fmt.Sprintf("wrote %s\npublic key  %s", out, public))
		},
	}
	cmd.Flags().StringArrayVar(&agents, "agent", nil, "the `socket` of an agent that has the key; may be repeated")
	cmd.Flags().StringVar(&out, "out", "", "the `file` to write")
	cmd.Flags().StringVar(&named, "public-key", "", "the `key`, in hex, if the agent has several")
	require(cmd, "agent", "out")
	return cmd
}

// keyToLink takes the folder whose key file is being written, if there is one.
func keyToLink(folder *config.Folder, named, agent string) (public proof.PublicKey, err error) {
	if named != "" && public.UnmarshalText([]byte(named)) != nil {
		return public, usagef("--public-key is %q, want 64 hex digits", named)
	}
	switch {
	case folder != nil && !folder.MayUseAgent():
		return public, fmt.Errorf("%s needs its key in a file: only a certifier's and the operator's can be in an agent", folder.Name)
	case folder != nil && named != "" && public != folder.PublicKey:
		return public, fmt.Errorf("%s was made for the key %s", folder.Dir, folder.PublicKey)
	case folder != nil:
		return folder.PublicKey, nil
	case named != "":
		return public, nil
	}
	switch keys, err := keyagent.List(agent); {
	case err != nil:
		return public, err
	case len(keys) == 0:
		return public, fmt.Errorf("the agent at %s has no Ed25519 key: `ssh-add -s LIBRARY` adds a module's, with OpenSSH 10.1 or later", agent)
	case len(keys) > 1:
		return public, fmt.Errorf("the agent at %s has several keys, so choose one with --public-key: %v", agent, keys)
	default:
		return keys[0], nil
	}
}

func checkAgents(public proof.PublicKey, agents []string) error {
	for _, agent := range agents {
		if _, err := signing.Secret(keyagent.New(public, agent)); err != nil {
			return err
		}
	}
	return nil
}
