package shard

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
)

func TestALeaderThatReloadsItsTreeRemembersWhatItProposed(t *testing.T) {
	n := newNetwork(t, 1)
	name, holdMarks := n.leader(0), true
	r := n.replica(name)
	n.Hook = func(p *simloop.Packet) { // no follower takes over
		_, noted := p.Message.(*fence.Noted)
		s, _ := p.Message.(*shardlog.Signal)
		p.Drop = noted && holdMarks || s != nil && s.Type == pb.MsgTimeoutNow
	}
	first := n.sign("state", "first")
	n.submit(first)
	n.until("it is proposed", func() bool { return r.term.admitter.Pending() == 1 })
	r.loader.Reload("a test asks")
	n.Run(1100 * time.Millisecond) // the yield lapses

	m := &wire.Submit{Tags: []uint64{uint64(len(n.requests))}}
	rival := &request{spend: n.sign("state", "rival"), id: first.StateID()}
	n.requests, m.Data = append(n.requests, rival), rival.spend[:]
	n.gateway.Env.Send(name, m)
	n.Run(50 * time.Millisecond)
	holdMarks = false
	n.until("the rival is answered", func() bool { return answered(rival) })
	n.until("it leads again", n.open)
	n.expect(wire.Bound, n.submit(first))
	if accepted(rival) || n.leader(0) != name {
		t.Fatalf("the rival was accepted: %v; %s leads", accepted(rival), n.leader(0))
	}
}
