package certifier

import (
	"errors"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
)

// BallotFile, in a certifier's data folder, holds its newest round among the rest of its state.
const BallotFile = ballotFile

// Latest returns the newest certified round, with the handovers that lead to it.
func (c *Certifier) Latest() wire.Latest {
	return wire.Latest{Round: c.latestRound(), Handovers: c.trust.Handovers()}
}

// StoredLatest returns what Latest would after a start. It passes over damage, which the start reports.
func StoredLatest(env loop.Env) (wire.Latest, error) {
	ignore := func(string, error) {}
	judge := trust.ForNode(env)
	latest := wire.Latest{Round: chain.Round{Block: chain.Block{Header: env.Network.Genesis}}}
	var state saved
	err := errors.Join(
		judge.Load(disk.InspectFile(env.FS, handoversFile, ignore)),
		state.decode(disk.InspectCell(env.FS, ballotFile, ignore)),
	)
	if err == nil && state.Latest != nil && judge.Adopt(nil, state.Latest.Header) == nil && judge.Round(*state.Latest) == nil {
		latest.Round = *state.Latest
	}
	latest.Handovers = judge.Handovers()
	return latest, err
}
