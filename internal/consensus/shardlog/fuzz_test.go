package shardlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// FuzzCertifierMessages gives a leader and a candidate whatever one certifier
// might send. Nothing that it says may stop the shard.
func FuzzCertifierMessages(f *testing.F) {
	seen := map[byte]bool{}
	s := newShard(f, 1, 3)
	s.Hook = func(p *simloop.Packet) {
		if head, _, err := wire.Encode(p.Message); err == nil && !seen[head[1]] {
			seen[head[1]] = true
			f.Add(head)
		}
	}
	s.commit(1)
	s.leader().yield()
	s.Run(time.Second)

	f.Fuzz(func(t *testing.T, head []byte) {
		m, err := wire.Decode(roster.Certifier, head, nil)
		if err != nil {
			return
		}
		s := newShard(t, 1, 3)
		s.Hook = func(p *simloop.Packet) {
			if p.From == s.certifiers[0] {
				p.Message = m
			}
		}
		s.commit(2)
		s.converge()
	})
}
