package shardlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
)

func (s *shard) confirm(r *replica) (leads bool) {
	s.t.Helper()
	ended := false
	r.log.Confirm(func(yes bool) { leads, ended = yes, true })
	s.await("an answer", 2*time.Second, func() bool { return ended })
	return leads
}

func TestOnlyAnswersToLaterHeartbeatsConfirmALeader(t *testing.T) {
	s, a, b, _ := settled(t)
	b.Kill()
	if !s.confirm(a) {
		t.Fatal("one follower of two is not enough")
	}
	s.Hook = func(p *simloop.Packet) { p.Delay = 200 * time.Millisecond }
	s.Run(time.Second)
	s.Hook = func(p *simloop.Packet) { p.Drop = p.From == a.Node }
	if s.confirm(a) {
		t.Fatal("answers that were already on their way confirmed it")
	}
}

func TestALoneReplicaConfirmsItself(t *testing.T) {
	if s := newShard(t, 1, 1); !s.confirm(s.awaitLeader()) {
		t.Fatal("it does not lead")
	}
}
