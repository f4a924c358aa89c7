package reads

import (
	"fmt"
	"strings"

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
	return "checks shards " + inRuns(s.Shards[:min(len(s.Shards), roster.MaxShards)])
}

// inRuns writes numbers like "0-7,12".
func inRuns(numbers []uint16) string {
	var runs []string
	for len(numbers) > 0 {
		end := 1
		for end < len(numbers) && numbers[end] == numbers[end-1]+1 {
			end++
		}
		run := fmt.Sprint(numbers[0])
		if end > 1 {
			run += fmt.Sprint("-", numbers[end-1])
		}
		runs, numbers = append(runs, run), numbers[end:]
	}
	return strings.Join(runs, ",")
}
