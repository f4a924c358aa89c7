package vouch

import (
	"fmt"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/sys/disk"
)

// StoredByReplica is a replica's Config.Stored.
func StoredByReplica(env loop.Env, genesis chain.Block) (wire.Latest, error) {
	files, err := disk.Sub(disk.Guard(env.FS, env.Log), rounds.Dir)
	if err != nil {
		return wire.Latest{}, err
	}
	stored, err := history.Open(files, genesis)
	if err != nil {
		return wire.Latest{}, fmt.Errorf("open the certified rounds: %w", err)
	}
	latest := wire.Latest{Round: stored.Latest(), Handovers: stored.Handovers()}
	return latest, stored.Close()
}

func genesisOf(env loop.Env) wire.Latest {
	return wire.Latest{Round: chain.Round{Block: chain.Block{Header: env.Network.Genesis}}}
}
