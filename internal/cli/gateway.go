package cli

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
	"keelstone.example/keelstone/internal/ops/setup"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("gateway", "Add or remove a gateway, or change its certificate or URL",
			newAddGatewayCommand(), newRemoveGatewayCommand(), newRenewCommand(), newGatewayURLCommand())
	})
}

func newAddGatewayCommand() *cobra.Command {
	var f operatorFlags
	var host setup.Host
	cmd := &cobra.Command{
		Use:   "add --dir D [--host HOST]",
		Short: "Add a gateway, while the network runs",
		Long: `Puts one more gateway on a machine, adds its URL to D/network.json, and waits until it
is ready. Unless the machine has joined, it writes a folder to copy there. Older copies
of network.json keep working.` + rerunHelp,
		Example: `  keelstone gateway add --dir net --host edge3.internal --name api3.example.org`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkHostNames(host.ClientNames()...); err != nil {
				return err
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				n, err := changes.AddGateway(ctx, o, host)
				if err != nil {
					return nil, "", err
				}
				url := o.Network.Gateways[n.Index]
				return map[string]string{"name": n.Name, "url": url, "folder": o.FolderOf(n)}, fmt.Sprintf("%s is ready at %s", n.Name, url), nil
			})
		},
	}
	f.addPlacing(cmd)
	cmd.Flags().StringVar(&host.Name, "host", "", "its `machine` (not on a local network)")
	siteFlag(cmd, &host)
	cmd.Flags().StringArrayVar(&host.Aliases, "name", nil, "a further `name` for its certificate; clients use the first (may be repeated)")
	return cmd
}

func newRemoveGatewayCommand() *cobra.Command {
	return removalCommand("gateway", changes.RemoveGateway, &cobra.Command{
		Use:   "remove --dir D --node NAME",
		Short: "Remove a gateway, while the network runs",
		Long: `Shuts the gateway's key out for good, which stops it, and takes its URL out of
every network.json under D. Another gateway must be running, and clients' copies of
that file should already list it. Only "operator rotate" ends its TLS certificate.` + rerunHelp,
		Example: `  keelstone gateway remove --dir net --node gateway-1`,
	})
}

func newGatewayURLCommand() *cobra.Command {
	var f operatorFlags
	var name string
	cmd := &cobra.Command{
		Use:   "url --dir D --node NAME URL",
		Short: "Set the URL at which clients reach a gateway",
		Long: `Lists the gateway in D/network.json under this URL, such as that of its proxy. Where
it listens does not change. Give clients the new file.`,
		Example: `  keelstone gateway url --dir net --node gateway-0 https://api.example.org`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			public := strings.TrimSuffix(args[0], "/")
			u, err := url.Parse(public)
			https := err == nil && u.Scheme == "https" && u.Hostname() != ""
			if !https || u.User != nil || strings.ContainsAny(public, "?#") {
				return usagef("%q is not a URL such as https://api.example.org", public)
			}
			return f.edit(cmd, func(o *operator.Operator) (any, string, error) {
				return map[string]string{"name": name, "url": public}, name + " is listed at " + public, o.SetGatewayURL(name, public)
			})
		},
	}
	f.add(cmd)
	cmd.Flags().StringVar(&name, "node", "", "the gateway's `name`")
	require(cmd, "node")
	return cmd
}

func newRenewCommand() *cobra.Command {
	var f operatorFlags
	var name string
	var aliases []string
	cmd := &cobra.Command{
		Use:   "renew --dir D --node NAME",
		Short: "Issue a gateway a new TLS certificate",
		Long: `Issues a certificate from the authority in network.json, valid for 825 days. It
keeps the names in the folder's present tls.crt; delete that file to drop some.
A machine that has joined is sent it. To any other, copy it and its key. The gateway
needs no restart.`,
		Example: `  keelstone gateway renew --dir net --node gateway-0 --name api.example.org`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkHostNames(aliases...); err != nil {
				return err
			}
			return f.edit(cmd, func(o *operator.Operator) (any, string, error) {
				if n, _ := o.Roster.Node(name); n.Role == roster.Gateway && n.On != "" && o.Spread() {
					names, err := o.RenewOnMachine(cmd.Context(), n, aliases)
					return map[string]any{"name": name, "names": names, "machine": n.On},
						fmt.Sprintf("sent %s a certificate for %s", n.On, strings.Join(names, ", ")), err
				}
				n, names, err := o.RenewGateway(name, aliases)
				return map[string]any{"name": name, "names": names, "folder": o.FolderOf(n)},
					fmt.Sprintf("wrote %s and %s in %s, for %s", config.TLSCertFile, config.TLSKeyFile, o.FolderOf(n), strings.Join(names, ", ")), err
			})
		},
	}
	f.add(cmd)
	cmd.Flags().StringVar(&name, "node", "", "the gateway's `name`")
	cmd.Flags().StringArrayVar(&aliases, "name", nil, "a further `name` for the certificate (may be repeated)")
	require(cmd, "node")
	return cmd
}
