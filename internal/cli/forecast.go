package cli

import (
	"fmt"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// soonDays is when status, like the alert KeelstoneShardFilling, says that it is time to act.
const soonDays = 60

type forecastResult struct {
	Shard      uint32 `json:"shard"`
	MemoryDays uint32 `json:"memory_days"`
	DiskDays   uint32 `json:"disk_days"`
}

func (f forecastResult) String() string {
	text := fmt.Sprintf("shard   %d: memory full in %s, disk in %s", f.Shard, describeDays(f.MemoryDays), describeDays(f.DiskDays))
	if min(f.MemoryDays, f.DiskDays) < soonDays {
		text += "; FILLING"
	}
	return text
}

func describeDays(days uint32) string {
	switch {
	case days == 0:
		return "under a day"
	case days == 1:
		return "a day"
	case days >= wire.MaxDays:
		return "over a century"
	}
	return count(uint64(days)) + " days"
}
