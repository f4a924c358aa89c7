package rollback

import (
	"cmp"
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/certifier"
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
	var gap error
	if err := stored.Unsure(); err != nil {
		gap = &shortfall{err, errors.Is(err, disk.ErrUnreadable), stored.Reached()}
	}
	return latest, cmp.Or(stored.Close(), gap)
}

// shortfall is the error of a Config.Stored whose round may not be the newest that the node stored.
type shortfall struct {
	error
	unreadable bool   // any later one may be on the disk
	reached    uint64 // a later one is known to have been
}

// readStored calls cfg.Stored, and notes what that says of the data.
func (g *Gate) readStored() (wire.Latest, error) {
	stored, err := g.cfg.Stored()
	if errors.Is(err, certifier.ErrLost) {
		g.standing, err = restored, MarkRestored(g.env.FS)
	}
	gap, partial := errors.AsType[*shortfall](err)
	if g.shortfall = (shortfall{}); partial {
		g.shortfall, err = *gap, nil
	}
	return stored, err
}

// rereadStored tries again each second while a waiting node's disk cannot be read. Once the logic runs, the rounds are its own.
func (g *Gate) rereadStored() error {
	if g.logic != nil || !g.shortfall.unreadable || g.env.Elapsed() < g.nextRead {
		return nil
	}
	g.nextRead = g.env.Elapsed() + rereadEvery
	stored, err := g.readStored()
	if err == nil {
		g.poll.own = later(g.poll.own, stored)
		g.watch.newest = g.poll.own
	}
	return err
}

func genesisOf(env loop.Env) wire.Latest {
	return wire.Latest{Round: chain.Round{Block: chain.Block{Header: env.Network.Genesis}}}
}
