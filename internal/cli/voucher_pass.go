package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/voucher"
)

// messageArgument reads an argument that is a message, or - for standard input.
func messageArgument(cmd *cobra.Command, what, argument string) ([]byte, error) {
	text, err := argumentOrInput(cmd, argument)
	if err != nil {
		return nil, err
	}
	return parseMessage(what, text)
}

func emitMessage(cmd *cobra.Command, key string, data []byte, err error) error {
	if err != nil {
		return err
	}
	line := messageText.EncodeToString(data)
	return emit(cmd, map[string]string{key: line}, line)
}

func newRequestPassCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "request-pass --network F --wallet DIR PAYMENT",
		Short: "Ask for the pass of a ticket that this wallet has checked in",
		Long: `To check a ticket in, "pay" it to an invoice whose account names a group of gates.
PAYMENT is the line that "pay" printed, or - to read that from standard input. This
prints the request, for the issuer's "grant-pass". It needs no connection.`,
		Example: `  keelstone voucher request-pass --network net --wallet alice "$PAYMENT"`,
		Args:    cobra.ExactArgs(1),
	}
	return withOldWallet(cmd, func(w *voucher.Wallet, args []string) error {
		data, err := messageArgument(cmd, "a payment", args[0])
		if err == nil {
			data, err = w.PassRequest(data)
		}
		return emitMessage(cmd, "request", data, err)
	})
}

func newGrantPassCommand() *cobra.Command {
	var ticket voucher.Value
	var groups []string
	cmd := &cobra.Command{
		Use:   "grant-pass --network F --wallet DIR --terms FILE --group NAME REQUEST",
		Short: "Sign the pass of a ticket that has been checked in",
		Long: `Prints the pass, if the network shows that just this ticket was paid to this group.
The same request always gives the same pass. Give - to read it from standard input.

Exit codes: 0 granted, 4 the check-in failed, 5 lapsed, 6 not settled (run it again).`,
		Example: `  keelstone voucher grant-pass --network net --wallet club --terms final.json --group final/north "$REQUEST"`,
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().Var(termsFile{&ticket.Terms}, "terms", "the `file` with the ticket's terms, from issue --json")
	cmd.Flags().Uint64Var(&ticket.Amount, "amount", 1, "the ticket's `amount`")
	cmd.Flags().StringArrayVar(&groups, "group", nil, "the `name` of a group of gates at which it is good (may be repeated)")
	require(cmd, "terms", "group")
	return withIssuersWallet(cmd, func(w *voucher.Wallet, args []string) error {
		data, err := messageArgument(cmd, "a request", args[0])
		if err == nil {
			data, err = w.GrantPass(cmd.Context(), data, func(v voucher.Value, group string) bool { return v == ticket && slices.Contains(groups, group) })
		}
		return emitMessage(cmd, "pass", data, err)
	})
}

func newAdmitCommand() *cobra.Command {
	var network networkFlags
	var terms termsFiles
	var group, list string
	cmd := &cobra.Command{
		Use:   "admit --network F --terms FILE --group NAME --list DIR PASS",
		Short: "Check a pass at a gate, offline, and admit it once",
		Long: `Open the gate only if it exits with 0. It takes only passes for this group, and for
tickets on these terms. If each seat has its own terms, repeat --terms, or put them
all in one file. All the gates of a group must share one list: a copied pass gets in
once for each list. Make that folder before the doors open.

Exit codes: 0 admitted, 1 false, or for other gates or terms, 3 used, 5 lapsed.`,
		Example: `  keelstone voucher admit --network net --terms final.json --group final/north --list admitted "$PASS"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			n, err := network.load()
			if err != nil {
				return err
			}
			data, err := messageArgument(cmd, "a pass", args[0])
			if err != nil {
				return err
			}
			gate := voucher.Gate{Network: n.ID, Issuer: terms[0].Issuer, Group: group, Admitted: voucher.AdmissionsFolder(list)}
			gate.Takes = func(ticket voucher.Terms) bool { return slices.Contains(terms, ticket) }
			if slices.ContainsFunc(terms, func(t voucher.Terms) bool { return t.Issuer != gate.Issuer }) {
				return usagef("--terms names several issuers, and a gate has one")
			}
			pass, err := gate.Admit(cmd.Context(), data)
			if err != nil {
				return reportOutcome(cmd, err)
			}
			result := struct {
				Outcome string `json:"outcome"`
				voucher.Value
				ID string `json:"id"`
			}{"admitted", pass.Value, pass.ID.String()}
			return emitOnce(cmd, result, fmt.Sprintf("admit %d of %q", pass.Amount, pass.Text))
		},
	}
	network.addFile(cmd)
	cmd.Flags().Var(&terms, "terms", "a `file` with the terms of this event's tickets, from issue --json (may be repeated)")
	cmd.Flags().StringVar(&group, "group", "", "the `name` of this gate's group")
	cmd.Flags().StringVar(&list, "list", "", "the `folder` that lists the passes which the group has admitted")
	require(cmd, "terms", "group", "list")
	return cmd
}
