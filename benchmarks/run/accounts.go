package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// This file accounts for a switch: its pause from the nodes' logs, and its refusals from their counters.

// stagesOf has each role's lines in the log, in the order of a switch.
var stagesOf = map[string][]string{
	"aggregator": {"switching", "starting", "opening the log", "loading the tree", "opened the leaves", "tree loaded", "leading the shard", "leading", "sequencing"},
	"certifier":  {"switching", "starting", "caught up"},
	"gateway":    {"switching", "starting"},
}

// stages says when the last node of each role first reached each stage.
func (n *network) stages(from time.Time) (text string) {
	for _, role := range slices.Sorted(maps.Keys(stagesOf)) {
		last := map[string]time.Duration{}
		for _, name := range n.nodes(role) {
			for message, after := range n.firstLogged(name, from) {
				last[message] = max(last[message], after)
			}
		}
		text += fmt.Sprintf("\n      %ss", role)
		for _, stage := range stagesOf[role] {
			text += fmt.Sprintf(", %s %d", stage, last[stage].Milliseconds())
		}
	}
	return text
}

func (n *network) firstLogged(name string, from time.Time) map[string]time.Duration {
	first := map[string]time.Duration{}
	log, _ := os.ReadFile(n.path(name, "log"))
	for text := range strings.Lines(string(log)) {
		var line struct {
			Time time.Time
			Msg  string
		}
		if json.Unmarshal([]byte(text), &line) == nil && line.Time.After(from) && first[line.Msg] == 0 {
			first[line.Msg] = line.Time.Sub(from)
		}
	}
	return first
}

// telling matches the counters of refusals, and of the work that clients' repeats make.
var telling = regexp.MustCompile(`(?m)^keelstone_((?:\w+_(?:shed|refusals|refused_handshakes|lead_moves|resent|admitted)|tree_bucket_reads|gateway_spends)_total\S*) (\S+)$`)

// watchCounters returns a function that says what those have risen by since its last call. They start again with each process.
func (n *network) watchCounters(ctx context.Context) func() string {
	var mu sync.Mutex
	risen := map[string]float64{}
	for _, name := range slices.Concat(n.nodes("aggregator"), n.nodes("gateway")) {
		go func() {
			for seen, started := map[string]float64{}, 0.0; sleep(ctx, sampleEvery) == nil; {
				page, answered := n.admin(name, "/metrics")
				if at := numberAfter(page, "\nprocess_start_time_seconds "); answered && at != started {
					seen, started = map[string]float64{}, at
				}
				mu.Lock()
				for _, match := range telling.FindAllStringSubmatch(page, -1) {
					count, _ := strconv.ParseFloat(match[2], 64)
					if rise := count - seen[match[1]]; rise > 0 {
						risen[match[1]] += rise
					}
					seen[match[1]] = count
				}
				mu.Unlock()
			}
		}()
	}
	return func() (text string) {
		mu.Lock()
		defer mu.Unlock()
		for _, counter := range slices.Sorted(maps.Keys(risen)) {
			text += fmt.Sprintf("\n      %s %.0f", counter, risen[counter])
		}
		clear(risen)
		return text
	}
}
