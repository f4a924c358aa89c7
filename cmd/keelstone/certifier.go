package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/operator"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/proof"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("certifier", "Replace a certifier or its key", newReplaceCommand(), newApproveCommand())
	})
}

// seatFlags name a seat and the key that is to hold it.
type seatFlags struct {
	seat int
	key  proof.PublicKey
}

func (f *seatFlags) add(cmd *cobra.Command) {
	cmd.Flags().IntVar(&f.seat, "seat", 0, "the certifier's `number`, from 0 to 6")
	textFlag(cmd, &f.key, "public-key", "the new certifier's public `key`, from keygen")
	require(cmd, "seat")
}

func (f *seatFlags) check(cmd *cobra.Command) error {
	if f.seat < 0 || f.seat >= roster.Seats {
		return usagef("--seat must be from 0 to %d", roster.Seats-1)
	}
	if cmd.Flags().Changed("public-key") && f.key == (proof.PublicKey{}) {
		return usagef("--public-key is not a key")
	}
	return nil
}

func newReplaceCommand() *cobra.Command {
	var (
		f    operatorFlags
		seat seatFlags
		host string
	)
	cmd := &cobra.Command{
		Use:   "replace --dir D --seat N [--public-key KEY] [--host HOST]",
		Short: "Give a seat to a new key (run by the network's operator)",
		Long: `Shuts a certifier's key out, writes a folder for its successor, and waits until the
old committee has certified the new one. That happens once five certifiers'
operators have run "keelstone certifier approve", best beforehand: until then the
network runs on six. Old proofs and old network files keep working.

Without --public-key, the new key is made here.` + rerunHelp,
		Example: `  keelstone certifier replace --dir net --seat 3 --public-key $NEW_KEY`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := seat.check(cmd); err != nil {
				return err
			}
			if err := checkHostNames(host); err != nil {
				return err
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				n, epoch, err := o.ReplaceCertifier(ctx, seat.seat, seat.key, host)
				return map[string]any{"name": n.Name, "public_key": proof.HexBytes(n.Key), "epoch": epoch, "folder": o.FolderOf(n)},
					fmt.Sprintf("the committee has handed over: the new %s sits from epoch %d", n.Name, epoch), err
			})
		},
	}
	f.add(cmd)
	seat.add(cmd)
	cmd.Flags().StringVar(&host, "host", "", "the new certifier's `machine` (default: the old one's)")
	return cmd
}

func newApproveCommand() *cobra.Command {
	var f seatFlags
	cmd := &cobra.Command{
		Use:   "approve --seat N --public-key KEY FOLDER...",
		Short: "Agree to a new key for a seat (run by each certifier's operator)",
		Long: `Lets the certifier in FOLDER vote for a committee in which the seat has this key,
and every other seat the key that it last approved. A running certifier sees it at
once. Get the key from the newcomer itself, not from the network's operator.`,
		Example: `  keelstone certifier approve --seat 3 --public-key $NEW_KEY net/certifier-0`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			if err := f.check(cmd); err != nil {
				return err
			}
			return approve(cmd, f, dirs)
		},
	}
	f.add(cmd)
	require(cmd, "public-key")
	return cmd
}

func approve(cmd *cobra.Command, f seatFlags, dirs []string) error {
	folders, err := loadFolders(dirs, roster.Certifier)
	if err != nil {
		return err
	}
	approved := map[string]proof.Committee{}
	var text strings.Builder
	for _, folder := range folders {
		committee, err := folder.Approved()
		if err != nil {
			return err
		}
		committee[f.seat] = f.key
		if err := folder.Approve(committee); err != nil {
			return err
		}
		approved[folder.Name] = committee
		fmt.Fprintf(&text, "%s approves %s for seat %d\n", folder.Name, f.key, f.seat)
		for seat, key := range folder.Roster.Committee() {
			if seat != f.seat && key != committee[seat] {
				warn(cmd, "%s has not approved the roster's key for seat %d, %s; its vote counts only once it has", folder.Name, seat, key)
			}
		}
	}
	return emit(cmd, map[string]any{"approved": approved}, text.String())
}
