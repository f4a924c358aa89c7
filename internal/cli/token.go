package cli

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/ops/operator"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("token", "Manage clients' access tokens",
			newAddTokenCommand(), newListTokensCommand(), newRevokeTokenCommand(), newPublishTokensCommand(), newOpenCommand())
	})
}

// withTokens gives cmd its --dir flag, and runs work on the token files there.
func withTokens(cmd *cobra.Command, work func(t *operator.Tokens, args []string) (result any, text string, err error)) *cobra.Command {
	dir := cmd.Flags().String("dir", "", "the `folder` that init wrote, or one gateway's")
	require(cmd, "dir")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		tokens, err := operator.FindTokens(*dir)
		if err != nil {
			return err
		}
		result, text, err := work(tokens, args)
		if err != nil {
			return err
		}
		if tokens.Remote && cmd.Name() != "list" {
			warn(cmd, "this takes effect once %s is copied into each running gateway's folder", tokens.Master)
		}
		if tokens.Took {
			warn(cmd, "took later tokens from the gateways; if you did not make them, check `keelstone token list` and run `keelstone operator rotate`")
		}
		if tokens.Notice != "" {
			warn(cmd, "%s", tokens.Notice)
		}
		if tokens.Unsent == nil && len(tokens.Missed) > 0 {
			warn(cmd, "%s did not answer, and will get this from the other gateways' machines", strings.Join(tokens.Missed, ", "))
		}
		if err := emit(cmd, result, text); err != nil || tokens.Unsent == nil {
			return err
		}
		warn(cmd, "this is saved, but NOT in effect everywhere, as %v: mend that, and run `keelstone token publish --dir %s`", tokens.Unsent, shellWord(*dir))
		return exitCode(exitError)
	}
	return cmd
}

func newAddTokenCommand() *cobra.Command {
	var token access.Token
	cmd := &cobra.Command{
		Use:   "add --dir D NAME",
		Short: "Make a token, and print its secret once",
		Long: `Makes a token that every gateway accepts, each counting its limits separately.
Only its hash is stored. Callers without a token cannot spend or audit. The first
token ends the openness of a local network.`,
		Example: `  keelstone token add --dir net corner-shop --rate 20
  keelstone token add --dir net regulator --audit`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().Float64Var(&token.Rate, "rate", access.DefaultTokenRate, "requests a second")
	cmd.Flags().IntVar(&token.Burst, "burst", 0, "requests that it may save up (default: two seconds' worth)")
	cmd.Flags().IntVar(&token.Quota, "quota", 0, "spends a day (default: a tenth of a day at its rate)")
	cmd.Flags().IntVar(&token.Streams, "streams", 0, "streams that it may have open (default: a tenth of its rate, and at least 16)")
	cmd.Flags().BoolVar(&token.Audit, "audit", false, "let it audit, and so download every leaf of the tree")
	return withTokens(cmd, func(t *operator.Tokens, args []string) (any, string, error) {
		if !(token.Rate > 0) {
			return nil, "", usagef("--rate must be above 0")
		}
		if err := refuseZeros(cmd, "burst", "quota", "streams"); err != nil {
			return nil, "", err
		}
		var secret string
		token.Name = args[0]
		err := t.Edit(cmd.Context(), func(path string) (err error) {
			secret, err = access.AddToken(path, token)
			return err
		})
		return map[string]string{"name": token.Name, "token": secret},
			fmt.Sprintf("%s\nThat is %s's token, which cannot be shown again. Commands take it from --token or $%s.", secret, token.Name, tokenVariable), err
	})
}

func newListTokensCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list --dir D", Short: "List the tokens and their limits", Example: `  keelstone token list --dir net`}
	return withTokens(cmd, func(t *operator.Tokens, _ []string) (any, string, error) {
		tokens, err := access.ListTokens(t.Master)
		var text strings.Builder
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tRATE\tBURST\tQUOTA\tSTREAMS\tAUDIT")
		for _, token := range tokens {
			audit := "no"
			if token.Audit {
				audit = "yes"
			}
			fmt.Fprintf(table, "%s\t%g\t%d\t%d\t%d\t%s\n", token.Name, token.Rate, token.Burst, token.Quota, token.Streams, audit)
		}
		table.Flush()
		return map[string]any{"tokens": append([]access.Token{}, tokens...)}, text.String(), err
	})
}

func newRevokeTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "revoke --dir D NAME", Short: "Remove a token, on open streams too",
		Example: `  keelstone token revoke --dir net corner-shop`, Args: cobra.ExactArgs(1),
	}
	return withTokens(cmd, func(t *operator.Tokens, args []string) (any, string, error) {
		err := t.Edit(cmd.Context(), func(path string) error { return access.RevokeToken(path, args[0]) })
		return map[string]string{"revoked": args[0]}, "revoked " + args[0], err
	})
}

func newOpenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "open --dir D", Short: "Let anyone spend and audit on a local development network",
		Long: `Lets every caller spend and audit with no token and no limits, until the next
"token add". init does this for a new local network. Put no proxy in front of one.`,
		Example: `  keelstone token open --dir net`,
	}
	return withTokens(cmd, func(t *operator.Tokens, _ []string) (any, string, error) {
		return map[string]bool{"open": true}, "open: whoever reaches its gateways can spend and audit", t.Open(cmd.Context())
	})
}

func newPublishTokensCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "publish --dir D", Short: "Give the gateways D/operator/tokens.json, after editing it by hand",
		Example: `  keelstone token publish --dir net`,
	}
	return withTokens(cmd, func(t *operator.Tokens, _ []string) (any, string, error) {
		_, err := access.ListTokens(t.Master)
		if err == nil {
			err = t.Impose(cmd.Context())
		}
		return map[string]any{"copies": t.Copies}, fmt.Sprintf("copied %s to %s", t.Master, english.Plural(len(t.Copies)+t.Reached, "gateway", "")), err
	})
}
