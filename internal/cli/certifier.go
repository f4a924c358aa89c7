package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/disk"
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
}

func (f *seatFlags) check(cmd *cobra.Command) error {
	if f.seat < 0 || f.seat >= roster.Seats {
		return usagef("--seat must be from 0 to %d", roster.Seats-1)
	}
	if cmd.Flags().Changed("public-key") && !f.key.Usable() {
		return usagef("--public-key is not a key that anyone can sign with: copy it again from what keygen printed")
	}
	return nil
}

func newReplaceCommand() *cobra.Command {
	var (
		f      operatorFlags
		seat   seatFlags
		host   setup.Host
		cancel bool
	)
	cmd := &cobra.Command{
		Use:   "replace --dir D --seat N [--public-key KEY] [--host HOST] [--cancel]",
		Short: "Give a seat to a new key (run by the network's operator)",
		Long: `Asks the certifiers to give a seat to a new key. Once five of the others' operators
have run "keelstone certifier approve", best beforehand, the old key is shut out, and
this writes a folder for its successor. It then waits until the newcomer has started,
which proves that it holds the key, and the old committee has certified the new one.
Meanwhile the network runs on six. Give clients the new network.json, so that they
stop trusting the old key.

If only the start of a newcomer with its own key is missing, the command says so
and ends after 10 s. The seat passes when the newcomer starts.

Without --public-key, the new key is made here.

With --cancel it calls off a replacement that has not been certified: the sitting
key keeps its seat, or gets its name and its folder back. That needs five certifiers,
as any change does. If the handover is certified first, the newcomer stays, and it exits with 1.` + rerunHelp,
		Example: `  keelstone certifier replace --dir net --seat 3 --public-key $NEW_KEY
  keelstone certifier replace --dir net --seat 3 --cancel`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := seat.check(cmd); err != nil {
				return err
			}
			if err := checkHostNames(host.Name); err != nil {
				return err
			}
			if cancel && (host.Name != "" || host.Site != "" || cmd.Flags().Changed("public-key")) {
				return usagef("--cancel brings back the sitting key on its own machine, so it takes no --public-key or --host")
			}
			if cancel {
				return cancelReplacement(cmd, &f, seat.seat)
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				r, err := changes.ReplaceCertifier(ctx, o, seat.seat, seat.key, host)
				if err != nil {
					return nil, "", err
				}
				n, result := r.Node, replacementResult(o, r)
				if r.Needless {
					return result, fmt.Sprintf("nothing to replace: %s already sits with that key in epoch %d, and network.json is up to date", n.Name, r.Epoch), nil
				}
				if !r.Seated {
					return result, fmt.Sprintf("approved, but NOT YET SEATED: epoch %d begins when the new %s starts with its key\n"+
						"then run this command again, to add the handover to network.json", r.Epoch, n.Name), nil
				}
				return result, fmt.Sprintf("the committee has handed over: the new %s sits from epoch %d", n.Name, r.Epoch), nil
			})
		},
	}
	f.addPlacing(cmd)
	seat.add(cmd)
	require(cmd, "seat")
	cmd.Flags().StringVar(&host.Name, "host", "", "the new certifier's `machine` (default: the old one's)")
	siteFlag(cmd, &host)
	cmd.Flags().BoolVar(&cancel, "cancel", false, "call off the seat's replacement, and bring its sitting key back")
	return cmd
}

func cancelReplacement(cmd *cobra.Command, f *operatorFlags, seat int) error {
	return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
		r, err := changes.CancelReplacement(ctx, o, seat)
		if err != nil {
			return nil, "", err
		}
		return replacementResult(o, r), fmt.Sprintf("the replacement is called off: %s keeps the key %x", r.Node.Name, []byte(r.Node.Key)), nil
	})
}

func replacementResult(o *operator.Operator, r changes.Replacement) map[string]any {
	n := r.Node
	return map[string]any{"name": n.Name, "public_key": proof.HexBytes(n.Key), "epoch": r.Epoch, "seated": r.Seated, "folder": o.FolderOf(n)}
}

func newApproveCommand() *cobra.Command {
	var (
		f            seatFlags
		address      string
		onlyInstance bool
		coldStart    config.ColdStart
	)
	cmd := &cobra.Command{
		Use:   "approve (--seat N (--public-key KEY | --address HOST:PORT) | --cold-start quorum|all) FOLDER...",
		Short: "Agree to a seat's new key or address, or to a quorum start (run by each certifier's operator)",
		Long: `Signs, with the key of the certifier in FOLDER, its consent to one change: the
committee in office, with this key in this seat. The consent replaces any earlier
one, and lapses when the committee changes. A running certifier sees it at once.
To withdraw it, delete approved.json.

With --address it agrees that the seat has moved there and kept its key, after
"keelstone replace". This certifier then shuts the old instance out for good.

Get the key or the address from that seat's operator, not from the network's.

With --cold-start quorum it agrees to start after a full stop without the silent nodes,
once five certifiers that agree answer from intact data, and the archive has been read.
--cold-start all withdraws that.
` + quorumStartRisk,
		Example: `  keelstone certifier approve --seat 3 --public-key $NEW_KEY net/certifier-0
  keelstone certifier approve --seat 3 --address vote9.example.org:7440 net/certifier-0
  keelstone certifier approve --cold-start quorum net/certifier-0`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			switch given := cmd.Flags().Changed; {
			case coldStart != "" && (given("seat") || given("public-key") || given("address") || onlyInstance):
				return usagef("--cold-start is an approval of its own, so it takes no --seat, --public-key, --address or --only-instance")
			case coldStart != "":
				return approveColdStart(cmd, coldStart, dirs)
			case !given("seat"):
				return usagef("give --seat or --cold-start")
			}
			if err := f.check(cmd); err != nil {
				return err
			}
			switch moves := cmd.Flags().Changed("address"); {
			case moves == cmd.Flags().Changed("public-key"):
				return usagef("give either --public-key or --address")
			case moves:
				return approveMove(cmd, f.seat, strings.TrimSpace(address), onlyInstance, dirs)
			case onlyInstance:
				return usagef("--only-instance goes with --address")
			}
			return approve(cmd, f, dirs)
		},
	}
	f.add(cmd)
	cmd.Flags().StringVar(&address, "address", "", "the `host:port` that the seat has moved to")
	textFlag(cmd, &coldStart, "cold-start", "`whom` this certifier waits for after a full stop: all, as it does by default, or quorum")
	// Only admitted seats admit others, so three moved seats that all lose their admitted.json would wait for ever.
	// This ends that wait. It is off because a live old instance would then be a third liar: journal/moving-a-certifier.md.
	cmd.Flags().BoolVar(&onlyInstance, "only-instance", false, "in the moved certifier's own folder: vote without five approvals, as its old machine is certainly destroyed")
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
		next, err := approveSeat(folder, f)
		if err != nil {
			return err
		}
		approved[folder.Name] = next
		fmt.Fprintf(&text, "%s approves %s for seat %d, after epoch %d\n", folder.Name, f.key, f.seat, len(folder.Network.Handovers))
		for seat, key := range folder.Roster.Committee() {
			if seat != f.seat && key != next[seat] {
				warn(cmd, "%s has not seen the roster's key for seat %d, %s, take office; if it does, approve again", folder.Name, seat, key)
			}
		}
	}
	fingerprint := folders[0].Fingerprint()
	fmt.Fprintf(&text, "network fingerprint %s", fingerprint)
	return emit(cmd, map[string]any{"approved": approved, "fingerprint": fingerprint}, text.String())
}

// approveSeat takes the other six keys from the committee that certificates
// prove to be in office. The roster and an earlier approved.json have no say, as
// the network's operator can write both.
func approveSeat(folder *config.Folder, f seatFlags) (proof.Committee, error) {
	handovers, err := certifier.StoredHandovers(disk.OS(folder.Path(config.DataDir)), folder.Network)
	if err != nil {
		return proof.Committee{}, fmt.Errorf("%s cannot tell which committee is in office: %w", folder.Name, err)
	}
	folder.Network.Handovers = handovers
	next := ballot.CurrentEpoch(folder.Network, handovers).Committee
	next[f.seat] = f.key
	return next, folder.Approve(next)
}
