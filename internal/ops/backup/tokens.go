package backup

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// dropTokens takes the tokens out of a public gateway's staged folder, since they
// may have been revoked after the backup. It is closed until it gets the present ones.
// So it does for the operator's, if that can take the present ones from machines that have joined.
func dropTokens(f *config.Folder) error {
	joined := slices.ContainsFunc(f.Roster.ServingGateways(), func(n roster.Node) bool { return n.On != "" })
	if role := f.Self().Role; role != roster.Gateway && (role != roster.Operator || !joined) || !setup.NewProvisioner(f).Spread() {
		return nil
	}
	return sudo.RemoveAll(f.Path(config.TokensFile))
}
