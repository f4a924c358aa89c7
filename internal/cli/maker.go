package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/proof"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		cmd := newGroupCommand("maker", "Admit wallet makers, whose servers sign a token for each phone",
			newAddMakerCommand(), newListMakersCommand(), newMakerKeysCommand(), newRevokeDeviceCommand(), newRemoveMakerCommand(), newMintCommand())
		cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
			if strings.Contains(err.Error(), "-----BEGIN") { // which reads as a flag
				return errors.New(makerKeyForm)
			}
			return err
		})
		return cmd
	})
}

const makerKeyForm = "a maker's key is given as 64 hex digits, not as PEM or a JWK: `openssl pkey -pubin -outform DER | tail -c 32 | xxd -p -c 32` converts PEM"

func parseMakerKeys(texts []string) ([]proof.PublicKey, error) {
	keys := make([]proof.PublicKey, len(texts))
	for i, text := range texts {
		if err := keys[i].UnmarshalText([]byte(strings.TrimSpace(text))); err != nil {
			return nil, usagef("%q is not an Ed25519 public key: %v\n%s", text, err, makerKeyForm)
		}
	}
	return keys, nil
}

func newAddMakerCommand() *cobra.Command {
	var maker access.Maker
	var maxLife time.Duration
	cmd := &cobra.Command{
		Use:   "add --dir D NAME PUBLIC_KEY",
		Short: "Honour the device tokens that a maker's Ed25519 key signs",
		Long: `Every gateway counts the limits separately: those of each device, and those of all
the maker's devices together. This ends the openness of a local network.`,
		Example: `  keelstone maker add --dir net acme-wallet "$ACME_PUBLIC_KEY" --rate 20000`,
		Args:    cobra.ExactArgs(2),
	}
	flags := cmd.Flags()
	flags.Float64Var(&maker.Rate, "rate", access.DefaultMakerRate, "requests a second, for all its devices")
	flags.IntVar(&maker.Burst, "burst", 0, "requests that they may save up (default: two seconds' worth)")
	flags.IntVar(&maker.Quota, "quota", 0, "their spends a day (default: a tenth of a day at its rate)")
	flags.Float64Var(&maker.DeviceRate, "device-rate", access.DefaultDeviceRate, "requests a second, for each device")
	flags.IntVar(&maker.DeviceBurst, "device-burst", access.DefaultDeviceBurst, "requests that each may save up")
	flags.IntVar(&maker.DeviceQuota, "device-quota", access.DefaultDeviceQuota, "spends a day for each")
	flags.DurationVar(&maxLife, "max-life", access.DefaultMaxLife*time.Second, "refuse a token that lasts for more than this `duration`")
	return withTokens(cmd, func(t *operator.Tokens, args []string) (_ any, _ string, err error) {
		if err := refuseZeros(cmd, "rate", "burst", "quota", "device-rate", "device-burst", "device-quota"); err != nil {
			return nil, "", err
		}
		if maxLife < time.Second {
			return nil, "", usagef("--max-life must be at least 1s")
		}
		maker.Name, maker.MaxLife = args[0], int(maxLife/time.Second)
		maker.Keys, err = parseMakerKeys(args[1:])
		if err != nil {
			return nil, "", err
		}
		kid, aud := access.KeyID(maker.Keys[0]), access.Audience(t.Network)
		err = t.Edit(cmd.Context(), func(path string) error { return access.AddMaker(path, maker) })
		text := fmt.Sprintf("added %s, whose tokens need the kid %s and the aud %s", maker.Name, kid, aud)
		return map[string]string{"name": maker.Name, "kid": kid, "aud": aud}, text, err
	})
}

func newListMakersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --dir D", Short: "List the makers and their limits", Example: `  keelstone maker list --dir net`}
	return withTokens(cmd, func(t *operator.Tokens, _ []string) (any, string, error) {
		makers, err := access.ListMakers(t.Master)
		var text strings.Builder
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tKIDS\tRATE\tQUOTA\tDEVICE RATE\tDEVICE QUOTA\tMAX LIFE\tREVOKED")
		for _, m := range makers {
			fmt.Fprintf(table, "%s\t%s\t%g\t%d\t%g\t%d\t%v\t%d\n", m.Name, strings.Join(keyIDs(m.Keys), ","),
				m.Rate, m.Quota, m.DeviceRate, m.DeviceQuota, time.Duration(m.MaxLife)*time.Second, len(m.Revoked))
		}
		table.Flush()
		return map[string]any{"makers": append([]access.Maker{}, makers...)}, text.String(), err
	})
}

func keyIDs(keys []proof.PublicKey) (kids []string) {
	for _, key := range keys {
		kids = append(kids, access.KeyID(key))
	}
	return kids
}

func editMaker(ctx context.Context, t *operator.Tokens, name string, edit func(*access.Maker)) error {
	return t.Edit(ctx, func(path string) error { return access.EditMaker(path, name, edit) })
}

func newMakerKeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "keys --dir D NAME PUBLIC_KEY...", Short: "Replace a maker's keys",
		Long:    `To change keys with no gap, list both, and drop the old one once its tokens have expired.`,
		Example: `  keelstone maker keys --dir net acme-wallet "$OLD_KEY" "$NEW_KEY"`, Args: cobra.MinimumNArgs(2),
	}
	return withTokens(cmd, func(t *operator.Tokens, args []string) (any, string, error) {
		keys, err := parseMakerKeys(args[1:])
		if err != nil {
			return nil, "", err
		}
		err = editMaker(cmd.Context(), t, args[0], func(m *access.Maker) { m.Keys = keys })
		return map[string]any{"name": args[0], "kids": keyIDs(keys)}, args[0] + " has the kids " + strings.Join(keyIDs(keys), ", "), err
	})
}

func newRevokeDeviceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "revoke --dir D NAME DEVICE", Short: "Refuse one of a maker's devices, whatever token it shows",
		Example: `  keelstone maker revoke --dir net acme-wallet 7f3a9c`, Args: cobra.ExactArgs(2),
	}
	undo := cmd.Flags().Bool("undo", false, "admit it again")
	return withTokens(cmd, func(t *operator.Tokens, args []string) (any, string, error) {
		device := args[1]
		if !access.ValidDeviceID(device) {
			return nil, "", usagef("a device is its token's sub, of 1 to 64 bytes")
		}
		err := editMaker(cmd.Context(), t, args[0], func(m *access.Maker) {
			m.Revoked = slices.DeleteFunc(m.Revoked, func(id string) bool { return id == device })
			if !*undo {
				m.Revoked = append(m.Revoked, device)
			}
		})
		state := "revoked"
		if *undo {
			state = "admitted"
		}
		return map[string]any{"device": device, "revoked": !*undo}, fmt.Sprintf("%s's device %q is %s", args[0], device, state), err
	})
}

func newRemoveMakerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove --dir D NAME", Short: "Refuse all of a maker's tokens, on open streams too",
		Example: `  keelstone maker remove --dir net acme-wallet`, Args: cobra.ExactArgs(1),
	}
	return withTokens(cmd, func(t *operator.Tokens, args []string) (any, string, error) {
		err := t.Edit(cmd.Context(), func(path string) error { return access.RemoveMaker(path, args[0]) })
		return map[string]string{"removed": args[0]}, "removed " + args[0], err
	})
}

func newMintCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "mint --network F --key KEY DEVICE", Short: "Sign a device token, as a maker's server does",
		Example: `  keelstone maker mint --network network.json --key acme.key 7f3a9c --life 1h`, Args: cobra.ExactArgs(1),
	}
	keyFile := cmd.Flags().String("key", "", "the `file` with the maker's private key, from keygen")
	life := cmd.Flags().Duration("life", time.Hour, "the token lasts for this `duration`")
	require(cmd, "key")
	var networkFile networkFlags
	networkFile.addFile(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !access.ValidDeviceID(args[0]) || *life < time.Second {
			return usagef("a device's name takes 1 to 64 bytes, and --life at least 1s")
		}
		key, err := config.ReadKey(*keyFile)
		if err != nil {
			return err
		}
		network, err := networkFile.load()
		if err != nil {
			return err
		}
		expires := time.Now().Add(*life)
		token := access.MintDeviceToken(key, network.ID, args[0], expires)
		return emit(cmd, map[string]any{"token": token, "expires": expires.Unix()}, token)
	}
	return cmd
}
