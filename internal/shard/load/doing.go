package load

import (
	"fmt"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
)

// Doing says how far the node is on its way to a current tree, if it is on one.
func (r *Loader) Doing() string {
	earlier, waits := r.AwaitsTurn()
	known := r.cfg.Rounds
	switch l, copying := r.target.Ledger, r.target.Peers.Progress(); {
	case r.env.Roster().CallsOff(r.cfg.Shard):
		return "its split is being called off"
	case waits:
		return fmt.Sprintf("waits for its turn, while shard %d splits", earlier.Parent)
	case !l.Loaded() && known.Number()+wire.MaxRounds < known.HeardOf():
		return fmt.Sprintf("copying rounds: %d%%", 100*known.Number()/known.HeardOf())
	case !l.Loaded() && copying != nil:
		return fmt.Sprintf("copying leaves: %d%%", int(100*copying.Done))
	case !l.Loaded():
		return "loading its tree"
	case l.Round()+rounds.MaxLag(r.env.Network) < known.HeardOf():
		return fmt.Sprintf("%d rounds behind", known.HeardOf()-l.Round())
	}
	return ""
}
