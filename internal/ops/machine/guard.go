package machine

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/gateway/access"
)

// writePatience is how long a gateway may run on while a revocation is being written. A disk that takes longer counts as hung.
const writePatience = 3 * time.Second

// guard ends a gateway whose tokens file still allows what the operator has withdrawn. A gateway learns
// of tokens only from that file, so nothing else revokes one when the disk is full, read-only or hung.
// The guard never touches the disk, and is safe for concurrent use.
type guard struct {
	mu       sync.Mutex
	wanted   []byte              // the file that every gateway should have, or nil if the machine has none
	gateways map[string]*guarded // by folder
}

type guarded struct {
	has         []byte
	behindSince time.Time // zero unless has allows more than wanted
	kill        func()    // nil unless it has been started since it was last killed
}

func (g *guarded) judge(wanted []byte) {
	if wanted == nil || !access.Withdraws(g.has, wanted) {
		g.behindSince = time.Time{}
	} else if g.behindSince.IsZero() {
		g.behindSince = time.Now()
	}
}

// of needs mu.
func (g *guard) of(dir string) *guarded {
	if g.gateways == nil {
		g.gateways = map[string]*guarded{}
	}
	if g.gateways[dir] == nil {
		g.gateways[dir] = new(guarded)
	}
	return g.gateways[dir]
}

// want names the file that every gateway should have from now on.
func (g *guard) want(file []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.wanted = file
	for _, gateway := range g.gateways {
		gateway.judge(file)
	}
}

// note says which file a gateway's folder has.
func (g *guard) note(dir string, file []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if gateway := g.of(dir); !bytes.Equal(gateway.has, file) {
		gateway.has, gateway.behindSince = file, time.Time{}
		gateway.judge(g.wanted)
	}
}

// watch says how to end the gateway that runs in a folder.
func (g *guard) watch(dir string, kill func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.of(dir).kill = kill
}

// endIfBehind ends a gateway whose folder lacks a revocation, and reports whether it does lack one.
func (g *guard) endIfBehind(dir string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	gateway := g.of(dir)
	behind := !gateway.behindSince.IsZero()
	if behind {
		gateway.end()
	}
	return behind
}

// end reports whether there was a process to end.
func (g *guarded) end() bool {
	kill := g.kill
	if g.kill = nil; kill != nil {
		kill()
	}
	return kill != nil
}

// run ends the gateways whose writes hang, until ctx ends.
func (g *guard) run(ctx context.Context, log *slog.Logger) {
	for range loop.Ticks(ctx, tendEvery) {
		for _, dir := range g.endOverdue() {
			log.Error("killed a gateway, as a revocation has not reached its disk in time", "folder", dir)
		}
	}
}

func (g *guard) endOverdue() (ended []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for dir, gateway := range g.gateways {
		if !gateway.behindSince.IsZero() && time.Since(gateway.behindSince) >= writePatience && gateway.end() {
			ended = append(ended, dir)
		}
	}
	return ended
}
