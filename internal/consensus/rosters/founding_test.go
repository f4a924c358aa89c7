package rosters

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

// An earlier release stopped in the middle of a handover. The entry names the old committee, so the new key's commit vote is of no use.
func TestTheFirstEntryIsChosenThoughAHandoverComesBetweenItsVotes(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	clear(r.signed)
	newcomer, replacing := r.hosts[0], r.Roster.Next()
	newcomer.Key = keyOf("new")
	replacing.Rekey(newcomer.Name, public(newcomer.Key))
	signed, _ := replacing.Sign(r.Network.ID, r.Keys[roster.OperatorName])
	r.Hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*Report); ok && p.From != newcomer.Node {
			m.Commit, p.Message = nil, m
		}
	}
	r.configure(func(seat int, _ *Config) { r.hosts[seat].View = roster.Unchained(replacing, signed) })
	r.Run(500 * time.Millisecond)
	r.sitting[0] = proof.PublicKey(public(newcomer.Key))
	if r.Run(500 * time.Millisecond); r.hosts[1].seat.tally.commits[0] == nil {
		t.Fatal("the script is wrong: the new key has no commit vote")
	}
	r.Hook = nil
	r.await(5*time.Second, "entry 1", anyView)
	if _, err := r.hosts[1].View.Reopen(r.Network.ID); err != nil {
		t.Fatal(err)
	}
}
