package check

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A far leader sends this site one copy of its entries and parts: see wire.Onward. Whatever a neighbour
// fails to forward is as good as lost on the way, and the leader sends it again itself.
const (
	// forwardLife is how long either half of a message waits for the other.
	forwardLife = 2 * time.Second
	// What waits is bounded for each sender, in bytes and in number. The oldest gives way.
	maxHalfBytes, maxHalves = 16 << 20, 1024
	// forwardDelay is how long after its Expect an entry is not taken for lost.
	forwardDelay = 150 * time.Millisecond
)

var badForwards = promauto.NewCounter(opts("bad_forwards_total", "Entries and parts from a neighbouring seat that were not what their leader had announced."))

// half is an Expect or a Forwarded that came first.
type half struct {
	sender    roster.Node
	forwarder string
	digest    proof.Hash
	expect    *wire.Expect // or else data is set
	data      []byte
	cameAt    time.Duration
}

func (h *half) size() int {
	if h.expect != nil && h.expect.Part != nil {
		return len(h.expect.Part.Refs)
	}
	return len(h.data)
}

// halves are those that wait, oldest first.
type halves []*half

// take removes and returns the other half of h, or nil.
func (all *halves) take(h *half) *half {
	i := slices.IndexFunc(*all, func(other *half) bool {
		return other.digest == h.digest && other.forwarder == h.forwarder && (other.expect == nil) != (h.expect == nil)
	})
	if i < 0 {
		return nil
	}
	other := (*all)[i]
	*all = slices.Delete(*all, i, i+1)
	return other
}

func (all *halves) add(h *half) {
	*all = append(*all, h)
	bytes, count := 0, 0
	for i, other := range slices.Backward(*all) {
		if other.sender.Name != h.sender.Name {
			continue
		}
		if bytes, count = bytes+other.size(), count+1; bytes > maxHalfBytes || count > maxHalves {
			*all = slices.Delete(*all, i, i+1)
		}
	}
}

func (all *halves) expire(now time.Duration) {
	*all = slices.DeleteFunc(*all, func(h *half) bool { return now-h.cameAt > forwardLife })
}

// bring reports whether an entry of a shard's was announced a moment ago.
func (all halves) bring(shard uint16, index uint64, now time.Duration) bool {
	return slices.ContainsFunc(all, func(h *half) bool {
		return h.expect != nil && h.expect.Ahead != nil && h.expect.Ahead.Index == index && h.sender.Shard == shard && now-h.cameAt < forwardDelay
	})
}

// isNeighbour reports whether a node checks for another seat in this site.
func (c *Checker) isNeighbour(name string) bool {
	nodes := c.env.Roster()
	n, listed := nodes.Node(name)
	return listed && n.Seat() >= 0 && name != c.env.Name && nodes.SameSite(c.env.Name, name)
}

// forward sends a neighbour the data of a leader's message, if the message asks for that.
func (c *Checker) forward(onward *wire.Onward, data []byte) {
	if onward == nil || len(data) > wire.MaxForwarded || !c.isNeighbour(onward.To) {
		return
	}
	until := c.env.Elapsed() + forwardLife
	c.env.Send(onward.To, &wire.Forwarded{Digest: onward.Digest, Bulk: wire.Bulk{Data: data, Stale: func() bool { return c.env.Elapsed() > until }}})
}

func (c *Checker) onExpect(leader roster.Node, m *wire.Expect) {
	if (m.Ahead == nil) == (m.Part == nil) {
		return
	}
	// Nothing else of it may take memory while it waits.
	if m.Ahead != nil {
		m.Ahead.Xs, m.Ahead.Onward = nil, nil
	} else {
		m.Part.Onward = nil
	}
	c.join(&half{sender: leader, forwarder: m.From, digest: m.Digest, expect: m})
}

func (c *Checker) onForwarded(from roster.Node, m *wire.Forwarded) {
	c.join(&half{sender: from, forwarder: from.Name, digest: m.Digest, data: m.Data})
}

// join takes a message as its leader's once both halves are here and agree. Each Expect pays for one hash at most.
func (c *Checker) join(h *half) {
	if !c.isNeighbour(h.forwarder) {
		return
	}
	h.cameAt = c.env.Elapsed()
	announced, brought := h, c.halves.take(h)
	if brought == nil {
		c.halves.add(h)
		return
	}
	if h.expect == nil {
		announced, brought = brought, h
	}
	c.hashing = append(c.hashing, announced)
	genuine := false
	c.env.Go(func() { genuine = sha256.Sum256(brought.data) == h.digest }, func() {
		c.hashing = slices.DeleteFunc(c.hashing, func(other *half) bool { return other == announced })
		switch m := announced.expect; {
		case !genuine: // the leader may be the liar
			badForwards.Inc()
		case m.Ahead != nil:
			m.Ahead.Data = brought.data
			c.addSpends(announced.sender, m.Ahead)
		default:
			m.Part.Data = brought.data
			c.addPart(announced.sender, m.Part)
		}
	})
}

// coming reports whether a neighbour is about to bring an entry.
func (c *Checker) coming(shard uint16, index uint64) bool {
	now := c.env.Elapsed()
	return c.halves.bring(shard, index, now) || c.hashing.bring(shard, index, now)
}
