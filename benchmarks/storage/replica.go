package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/outline"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// replicaEngine is the tree with its outline. It ends each round's upkeep before the
// next round, so that writes are counted in the round that made them.
type replicaEngine struct {
	*treeEngine
	outline *outline.Outline
	held    uint64 // leaves
}

func openReplica(c config) (engine, error) {
	e, err := openTree(c)
	return &replicaEngine{e, outline.New(disk.OS(c.dir), e.tree, 1), leavesAfter(c, nil)}, err
}

func (e *replicaEngine) load(g genesis.Generated) error {
	if err := e.treeEngine.load(g); err != nil {
		return err
	}
	return e.outline.Begin(0)
}

func (e *replicaEngine) insert(round uint64, leaves []proof.Leaf) error {
	if err := e.certify(round, leaves); err != nil {
		return err
	}
	e.held += uint64(len(leaves))
	e.outline.Fold()
	durable, _ := e.leaves.store.Round(0)
	return errors.Join(e.outline.Write(durable), e.leaves.store.Maintain())
}

func (e *replicaEngine) status() string {
	counted := e.tree.MemoryBytes() + e.leaves.store.MemoryBytes()
	return fmt.Sprintf("%.2f B a leaf of memory: %s", float64(counted)/float64(e.held), e.treeEngine.status())
}

// measureRestart opens the store again, and loads the tree from its outline.
func (e *replicaEngine) measureRestart() error {
	e.printMemory("after the rounds")
	if err := errors.Join(e.leaves.store.Flush(), e.close()); err != nil {
		return err
	}
	e.leaves, e.tree, e.outline = storeEngine{}, nil, nil
	debug.FreeOSMemory()
	const resetPeak = "5"
	start := used()
	err := errors.Join(os.WriteFile("/proc/self/clear_refs", []byte(resetPeak), 0), e.open())
	e.outline = outline.New(disk.OS(e.config.dir), e.tree, 1)
	if err != nil {
		return err
	}
	opened := used()
	restored := e.outline.Restore(e.round, 0, e.leaves.last, e.roots, min(runtime.GOMAXPROCS(0), readers))
	if len(restored) != e.config.subtrees {
		return fmt.Errorf("the outline gave %d of %d subtrees; it is not kept with under 1 GiB of the disk free", len(restored), e.config.subtrees)
	}
	fmt.Printf("a restart: the store in %s; the tree in %s\n", describeStart(opened.since(start)), describeStart(used().since(opened)))
	e.printMemory("after the restart")
	return nil
}

func describeStart(u usage) string {
	return fmt.Sprintf("%.2f s, %.2f core-seconds, %d MB from the disk", u.wall.Seconds(), u.cpu.Seconds(), u.readBytes/1e6)
}

// printMemory gives the whole process's by the kernel's count: without garbage, and at its most.
func (e *replicaEngine) printMemory(when string) {
	debug.FreeOSMemory()
	status, _ := os.ReadFile("/proc/self/status") // used has needed Linux already
	bytes := func(label string) (n float64) {
		_, rest, _ := strings.Cut(string(status), label)
		_, _ = fmt.Sscan(rest, &n)
		return n * 1024
	}
	now, peak := bytes("VmRSS:"), bytes("VmHWM:")
	fmt.Printf("the process %s: %d leaves in %.0f MB, %.2f B a leaf; peak %.0f MB\n", when, e.held, now/1e6, now/float64(e.held), peak/1e6)
}

func (e *replicaEngine) close() error { return errors.Join(e.outline.Close(), e.treeEngine.close()) }
