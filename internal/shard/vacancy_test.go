package shard

import "testing"

func TestTheSuccessorOfASilentLeaderIsCatchingUp(t *testing.T) {
	n := newNetwork(t, 1)
	n.certify(1, 1)
	old := n.leader(0)
	if n.replica(old).Status().CatchingUp {
		t.Fatal("the first leader is catching up")
	}
	n.Node(old).Crash()
	n.until("a successor", func() bool { return n.leader(0) != "" })
	if !n.replica(n.leader(0)).Status().CatchingUp {
		t.Fatal("the successor would take what the gateways have kept for a flood")
	}
}
