package rollback

import (
	"errors"
	"fmt"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func init() { wire.Register[Fork]() }

const (
	// forkFile, in a certifier's data folder, holds a Fork.
	forkFile    = "forked"
	forkVersion = 1
)

// Fork is two certified rounds that cannot be on one chain.
type Fork struct{ Ours, Theirs proof.Checkpoint }

func (f *Fork) explain() string {
	return fmt.Sprintf("the network has forked: round %d was certified twice, so this certifier has stopped voting. "+
		"Leave every disk as it is, and see docs/tasks/fork.md", min(f.Ours.Round, f.Theirs.Round))
}

// takeFork stops a certifier, if the committee in office signed both rounds.
func (g *Gate) takeFork(from roster.Node, m *Fork) {
	if g.role != roster.Certifier || g.fork != nil || !chain.Contradict(m.Ours.Header, m.Theirs.Header) {
		return
	}
	judge := g.judgeFor(from)
	if judge != nil && judge.Sitting(m.Ours, m.Theirs) == nil {
		g.stopOnFork(from.Name, m)
	}
}

func (g *Gate) stopOnFork(shownBy string, m *Fork) {
	g.fork = m
	g.env.Log.Error(m.explain(), "shown_by", shownBy, "one", m.Ours.Hash(), "other", m.Theirs.Hash())
	if err := disk.WriteFile(g.env.FS, forkFile, wire.Pack(forkVersion, m)); err != nil {
		g.env.Log.Error("cannot store the evidence of the fork; after a restart, this certifier needs it from its peers", "error", err)
	}
}

// spreadFork shows the evidence to the other certifiers. If this one finds that it had missed a
// handover, retired keys may have made the evidence, and it lapses.
func (g *Gate) spreadFork() {
	switch {
	case g.fork == nil:
	case g.watch.outOfOffice(g.fork.Ours.Header):
		g.fork = nil
		g.env.Log.Warn("the committee that signed the fork has left office, so this certifier votes again")
	default:
		g.watch.report(g.env.Name, g.fork)
	}
}

// InspectEvidence checks what a certifier has stored of forks, and of clients' rounds. It does not start without them.
func InspectEvidence(data disk.FS, report disk.Report) {
	disk.InspectFile(data, forkFile, report)
	disk.InspectFile(data, witnessedFile, report)
}

// loadFork returns nil if the node has stored no evidence.
func loadFork(data disk.FS) (*Fork, error) {
	stored, err := disk.ReadFile(data, forkFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	fork := new(Fork)
	if err == nil {
		err = wire.Unpack(forkVersion, stored, fork)
	}
	if err != nil {
		return nil, fmt.Errorf("%s, the evidence that the network has forked: %w", forkFile, err)
	}
	return fork, nil
}
