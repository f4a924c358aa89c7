package rollback

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// If every node and the archive go back together, only clients hold the later rounds. A gateway passes
// one on, and a certifier then votes for nothing below it. In a sound network that costs nothing: the
// round was certified, so no ballot needs such a vote, and the certifier soon hears of it from its peers.

const (
	// witnessedFile, in a certifier's data folder, holds a client's round that its peers did not bring.
	witnessedFile    = "witnessed"
	witnessedVersion = 1
)

// witnessed is what a certifier has from clients.
type witnessed struct {
	// unjudged has each gateway's last evidence. It is kept until the certifier knows which
	// committee is in office, so that it counts before the first vote after a full stop.
	unjudged map[string]*wire.Witnessed

	round  proof.Checkpoint // the latest that was believed
	since  time.Duration    // when the certifier last had every round that was believed
	stored bool
}

func (g *Gate) takeWitnessed(from roster.Node, m *wire.Witnessed) {
	if g.role != roster.Certifier {
		return
	}
	if g.witnessed.unjudged == nil {
		g.witnessed.unjudged = map[string]*wire.Witnessed{}
	}
	g.witnessed.unjudged[from.Name] = m
	g.judgeWitnessed()
}

// judgeWitnessed believes what five of the committee in office have signed. Each gateway has its own ration of checks.
func (g *Gate) judgeWitnessed() {
	for _, name := range slices.Sorted(maps.Keys(g.witnessed.unjudged)) {
		m := g.witnessed.unjudged[name]
		known := g.watch.newest.Round.Header.Round
		if g.lacksWitnessed() {
			known = g.witnessed.round.Round
		}
		if g.fork != nil || m.Rival == nil && m.Round.Round <= known {
			delete(g.witnessed.unjudged, name)
			continue
		}
		judge := g.judgeFor(roster.Node{Name: name})
		if judge == nil {
			continue
		}
		delete(g.witnessed.unjudged, name)
		switch {
		case judge.Sitting(m.Rounds()...) != nil:
		case m.Rival == nil:
			g.witnessed.round, g.witnessed.stored = m.Round, false
		case chain.Contradict(m.Round.Header, m.Rival.Header):
			g.stopOnFork(name, &Fork{Ours: *m.Rival, Theirs: m.Round})
		}
	}
}

// lacksWitnessed reports whether a client holds a round, of the committee in office, that this certifier has not reached.
func (g *Gate) lacksWitnessed() bool {
	held := g.witnessed.round.Header
	return held.Round > g.watch.newest.Round.Header.Round && !g.watch.outOfOffice(held)
}

// followsWitnessed reports whether a header can lie on one chain with what clients hold.
func (g *Gate) followsWitnessed(header proof.Header) bool {
	g.judgeWitnessed()
	return g.fork == nil && (!g.lacksWitnessed() || follows(header, g.witnessed.round.Header))
}

// keepWitnessed stores a round that the peers have not brought, so that a restart does not set the certifier going again.
func (g *Gate) keepWitnessed() {
	g.judgeWitnessed()
	w := &g.witnessed
	if !g.lacksWitnessed() {
		w.since = g.env.Elapsed()
	}
	if w.stored || g.env.Elapsed()-w.since < showEvery {
		return
	}
	w.stored = true
	if err := disk.WriteFile(g.env.FS, witnessedFile, wire.Pack(witnessedVersion, &w.round)); err != nil {
		g.env.Log.Error("cannot store the round that a client holds; after a restart, this certifier needs it from a gateway", "error", err)
	}
}

// behindWitnessed explains why a certifier does not vote, if that has lasted.
func (g *Gate) behindWitnessed() string {
	if !g.lacksWitnessed() || g.env.Elapsed()-g.witnessed.since < rounds.PausedAfter(g.env.Network.RoundLength) {
		return ""
	}
	held := g.witnessed.round
	return fmt.Sprintf("a client holds round %d, of %s, and this certifier has reached only round %d, so it does not vote. "+
		"If no node gets further, all have gone back to old disks: see docs/tasks/old-disks.md",
		held.Round, time.UnixMilli(held.Time).UTC().Format(time.RFC3339), g.watch.newest.Round.Header.Round)
}

func loadWitnessed(data disk.FS) (w witnessed, err error) {
	stored, err := disk.ReadFile(data, witnessedFile)
	if errors.Is(err, fs.ErrNotExist) {
		return w, nil
	}
	if err == nil {
		err = wire.Unpack(witnessedVersion, stored, &w.round)
	}
	if err != nil {
		return w, fmt.Errorf("%s, a round that a client holds: %w", witnessedFile, err)
	}
	w.stored = true
	return w, nil
}
