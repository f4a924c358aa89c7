package node

import (
	"context"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// flushPatience bounds a stopping gateway's wait for its disk.
const flushPatience = time.Second

// gatewayMemory runs a gateway's rollback.Memory, on a loop that no client waits for.
type gatewayMemory struct {
	runner *loop.Runner
	gate   *rollback.Gate
	memory *rollback.Memory
}

func (n *node) startMemory(life context.Context, g *gateway.Gateway, data disk.FS) *gatewayMemory {
	m := &gatewayMemory{runner: loop.NewRunner(n.transport.Send)}
	env := loop.Env{
		Loop: counted{m.runner, n.jobs}, Name: n.folder.Name, FS: data, Format: n.format, Network: n.folder.Network, Shape: proof.Standard, Log: n.log,
	}
	n.rosters.serve(&env, m.runner.Post)
	m.gate, m.memory = rollback.OpenMemory(env, n.memoryDisks(), g.Confirm)
	n.holder.Store(&holder{m.gate, m.runner})
	n.jobs.Go(func() { n.fail(m.runner.Run(life)) })
	return m
}

func (m *gatewayMemory) handle(from roster.Node, message any) {
	if rollback.Concerns(message) {
		m.runner.Post(func() { m.gate.Handle(from, message) })
	}
}

func (m *gatewayMemory) flush() {
	stored := make(chan struct{})
	m.runner.Post(func() { m.memory.WhenStored(func() { close(stored) }) })
	select {
	case <-stored:
	case <-time.After(flushPatience):
	}
}
