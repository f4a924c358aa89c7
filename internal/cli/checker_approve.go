package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A seat's own operator runs these commands. They change the certifier's folder, and never the roster.

func newApproveCheckerCommand() *cobra.Command {
	var name string
	var key proof.PublicKey
	cmd := &cobra.Command{
		Use:   "approve CERTIFIER-FOLDER [CHECKER-FOLDER...]",
		Short: "Let checkers attest for your seat (run by a certifier's operator)",
		Long: `Makes a new attest.key in each checker's folder, and adds it to checkers.json in the
certifier's, signed with the certifier's key. Running nodes see both at once.

For a checker on another machine, run "keelstone keygen --out FOLDER/attest.key"
there, and give its name and public key here. Never approve a key that came from
the network's operator: whoever holds it attests in your seat's name.`,
		Example: `  keelstone checker approve net/certifier-3 net/checker-3-*
  keelstone checker approve net/certifier-3 --node checker-3-1 --public-key $KEY`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			byName, byFolder := name != "", len(dirs) > 1
			if byName == byFolder {
				return usagef("give either checkers' folders, or --node and --public-key")
			}
			return editCheckers(cmd, dirs[0], func(certifier *config.Folder, keys config.CheckerKeys) error {
				if byName {
					keys[name] = key
				}
				return addNewKeys(certifier, dirs[1:], keys)
			})
		},
	}
	cmd.Flags().StringVar(&name, "node", "", "the `name` of a checker on another machine")
	textFlag(cmd, &key, "public-key", "the public half of its attest.key, from keygen")
	cmd.MarkFlagsRequiredTogether("node", "public-key")
	return cmd
}

// addNewKeys makes a key in each checker's folder. It changes nothing unless all can be approved.
func addNewKeys(certifier *config.Folder, dirs []string, keys config.CheckerKeys) error {
	checkers, err := loadFolders(dirs, roster.Checker)
	if err != nil {
		return err
	}
	if _, err := certifier.Signer(); err != nil {
		return err
	}
	for _, checker := range checkers {
		if checker.Fingerprint() != certifier.Fingerprint() {
			return fmt.Errorf("%s belongs to another network", checker.Dir)
		}
		if err := certifier.CheckOwnChecker(checker.Name); err != nil {
			return err
		}
	}
	for _, checker := range checkers {
		keys[checker.Name], err = checker.NewAttestKey()
		if err != nil {
			return err
		}
	}
	return nil
}

func newWithdrawCheckerCommand() *cobra.Command {
	var name string
	cmd := &cobra.Command{
		Use:   "withdraw CERTIFIER-FOLDER --node NAME",
		Short: "Stop a checker from attesting for your seat (run by a certifier's operator)",
		Long: `Revokes the checker's key, in checkers.json. It loses its shards at once, and a
stolen copy of the key is worthless once a minute of rounds has been certified.

A revoked key never counts again, so the checker needs a new one to return.`,
		Example: `  keelstone checker withdraw net/certifier-3 --node checker-3-1`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			return editCheckers(cmd, dirs[0], func(certifier *config.Folder, keys config.CheckerKeys) error {
				if _, approved := keys[name]; !approved {
					return fmt.Errorf("%s has not approved %q", certifier.Name, name)
				}
				delete(keys, name)
				return nil
			})
		},
	}
	cmd.Flags().StringVar(&name, "node", "", "the checker's `name`")
	require(cmd, "node")
	return cmd
}

// editCheckers changes the list that a certifier's key has signed, signs it again and prints it.
func editCheckers(cmd *cobra.Command, dir string, edit func(*config.Folder, config.CheckerKeys) error) error {
	folders, err := loadFolders([]string{dir}, roster.Certifier)
	if err != nil {
		return err
	}
	certifier := folders[0]
	keys, err := certifier.ApprovedCheckers()
	if err != nil {
		return err
	}
	if err := edit(certifier, keys); err != nil {
		return err
	}
	if err := certifier.ApproveCheckers(keys); err != nil {
		return err
	}
	if keys, err = certifier.ApprovedCheckers(); err != nil { // checkers that shared a revoked key are gone too
		return err
	}
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		fmt.Fprintf(&text, "%s approves %s with the key %s\n", certifier.Name, name, keys[name])
	}
	if len(keys) == 0 {
		fmt.Fprintf(&text, "%s approves no checker, and checks for itself\n", certifier.Name)
	}
	fmt.Fprintf(&text, "network fingerprint %s", certifier.Fingerprint())
	return emit(cmd, map[string]any{"approved": keys, "fingerprint": certifier.Fingerprint()}, text.String())
}
