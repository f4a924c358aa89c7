package backup

import (
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// dropTokens takes the tokens out of a public gateway's staged folder, since they
// may have been revoked after the backup. It is closed until it gets the present ones.
func dropTokens(f *config.Folder) error {
	if f.Self().Role != roster.Gateway || !setup.NewProvisioner(f).Spread() {
		return nil
	}
	return sudo.RemoveAll(f.Path(config.TokensFile))
}
