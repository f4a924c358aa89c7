package newlog

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/proof"
)

func TestAShardThatReturnsAfterTheLastLookCanAcceptNothing(t *testing.T) {
	r := newRig(t)
	var outlook *Outlook
	err := r.await(func(env loop.Env) (loop.Handler, error) {
		return StartLastLook(env, r.config(), []uint16{0}, func(o *Outlook) { outlook = o }), nil
	}, func() bool { return outlook != nil })
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range r.Roster.Certifiers() {
		r.Node(c.Name).Crash()
		r.Node(c.Name).Restart()
	}
	var noted ballot.Seats
	leader := r.AddStub(roster.AggregatorName(0, 0), func(from roster.Node, m any) {
		if _, is := m.(*fence.Noted); is {
			noted.Add(from.Index)
		}
	})
	claim := fence.SignClaim(r.Network.ID, leader.Key, 0, 1, 0, 0)
	loop.Every(leader.Env, 100*time.Millisecond, func() {
		loop.Broadcast(leader.Env, r.Roster.Certifiers(), shardtest.Note(r.World, claim, 1))
	})

	if _, err := r.look(); !errors.Is(err, ErrAlive) || noted.Blocking() {
		t.Fatalf("%d certifiers note its marks, and the next look ends with %v", noted.Len(), err)
	}
	r.Roster = r.Roster.Next()
	if !r.RunUntil(time.Second, func() bool { return noted.Quorum() }) {
		t.Error("a new roster does not let it go on")
	}
}

func TestALookSaysWhetherALockedRoundCanBePassedOver(t *testing.T) {
	for _, c := range []struct{ lockers, down int }{{2, 0}, {3, 0}, {1, 1}, {1, 2}} {
		r := newRig(t)
		leader := r.AddStub(roster.AggregatorName(0, 2), nil)
		block, epoch, first := r.Genesis.Child(r.latestDate(), r.Genesis.Cut, r.Genesis.Roots, 0, nil), ballot.CurrentEpoch(r.Network, nil), proof.Ballot{Term: 1, Attempt: 1}
		open := ballot.SignOpen(epoch, first, leader.Name, leader.Key)
		prepared := ballot.Prepared{Ballot: first, Block: block, Votes: r.votes(epoch.PrepareStatement(first, block.Header))}
		loop.Broadcast(leader.Env, r.Roster.Certifiers()[:c.lockers], ballot.SignCommit(epoch, open, prepared, leader.Key))
		r.Run(time.Second)
		for _, n := range r.Roster.Certifiers()[roster.Seats-c.down:] {
			r.Node(n.Name).Kill()
		}
		outlook, err := r.look()
		if err != nil || len(outlook.Locked) != 1 || outlook.Binding[block.Header.Hash()] != (c.lockers+c.down > 2) {
			t.Errorf("%+v: %v, %v", c, outlook, err)
		}
	}
}

// Three certifiers have not heard that the last recovery was called off.
func TestASuspensionUnderAnEarlierRosterDoesNotCount(t *testing.T) {
	r := newRig(t)
	looks := 0
	lastLook := func(env loop.Env) (loop.Handler, error) {
		return StartLastLook(env, r.config(), []uint16{0}, func(*Outlook) { looks++ }), nil
	}
	if err := r.await(lastLook, func() bool { return looks == 1 }); err != nil {
		t.Fatal(err)
	}
	for _, c := range r.Roster.Certifiers()[:3] {
		r.Node(c.Name).Roster = r.Roster
	}
	r.Roster = r.Roster.Next()
	r.operator.Restart()
	if r.RunUntil(time.Minute, func() bool { return looks == 2 }) {
		t.Error("the shard is given up, and only four certifiers will go on refusing its marks")
	}
}
