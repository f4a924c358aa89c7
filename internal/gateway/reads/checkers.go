package reads

import (
	"keelstone.example/keelstone/internal/cluster/diagnosis"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// describeDuty puts a checker's status in words.
func describeDuty(s wire.Status) string {
	switch {
	case s.Duty == wire.Unbriefed:
		return "waits to hear from its certifier"
	case s.Duty == wire.Unapproved:
		return "waits for its seat's operator to run `keelstone checker approve`"
	case len(s.Shards) == 0:
		return "stands by"
	}
	return "checks shards " + diagnosis.InRuns(s.Shards[:min(len(s.Shards), roster.MaxShards)])
}
