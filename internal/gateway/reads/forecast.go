package reads

import (
	"maps"
	"slices"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/netview"
)

// sumUpForecasts gives each shard the fewest days of any of its replicas, since any may have to lead.
func sumUpForecasts(reports map[string]netview.Report) (forecasts []*pb.Forecast) {
	shards := map[uint16]*pb.Forecast{}
	for _, r := range reports {
		if r.Node.Role != roster.Aggregator || !r.Forecast.Known {
			continue
		}
		least := shards[r.Node.Shard]
		if least == nil {
			least = &pb.Forecast{Shard: uint32(r.Node.Shard), MemoryDays: wire.MaxDays, DiskDays: wire.MaxDays}
			shards[r.Node.Shard] = least
		}
		least.MemoryDays, least.DiskDays = min(least.MemoryDays, uint32(r.Forecast.MemoryDays)), min(least.DiskDays, uint32(r.Forecast.DiskDays))
	}
	for _, shard := range slices.Sorted(maps.Keys(shards)) {
		forecasts = append(forecasts, shards[shard])
	}
	return forecasts
}
