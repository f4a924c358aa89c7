package gateway

import (
	"fmt"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway/dispatch"
)

// An archive lags once it is behind by more than this long, and this many rounds.
const maxArchiveLag, maxArchiveRounds = 10 * time.Second, 3

// archiveStatus sums up what the replicas say of the archive. Each shard counts
// as its best-informed replica has it, and the network as its worst shard.
func (g *Gateway) archiveStatus(t *dispatch.Tip) *pb.Archive {
	if g.config.Roster().Archive == "" {
		status := &pb.Archive{State: "none"}
		if g.config.Network.CA != "" { // only a network on many machines has its own authority
			status.Detail = "a shard that loses all its disks leaves no copy of its leaves; see `keelstone archive set`"
		}
		return status
	}
	newest := t.Newest.Round()
	status := &pb.Archive{State: "current", Round: newest}
	if len(t.Cut) == 0 {
		status.State, status.Detail = "copying", "no shard has reported yet"
	}
	var slowest uint16
	for _, span := range t.Cut {
		round, based := uint64(0), false
		for _, r := range g.view.Nodes.Live(func(r *dispatch.Report) bool { return r.Node.Role == roster.Aggregator && r.Node.Shard == span.Shard }) {
			round, based = max(round, r.Archived.Round), based || r.Archived.Based
		}
		if round < status.Round {
			status.Round, slowest = round, span.Shard
		}
		if !based {
			status.State, status.Detail = "copying", fmt.Sprintf("shard %d cannot be restored until its base is written", span.Shard)
		}
	}
	behind := newest - status.Round
	if behind > max(maxArchiveRounds, uint64(maxArchiveLag/g.config.Network.RoundLength)) {
		status.State, status.Detail = "lagging", fmt.Sprintf("shard %d is %d rounds behind; its replicas' logs say why", slowest, behind)
	}
	return status
}
