package check

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// The subject shares its site with one seat.
const neighbour, stranger = "certifier-1", "certifier-2"

func newRigInSites(t *testing.T) *rig {
	r := newRig(t, Config{})
	r.Roster = r.Roster.Next()
	for i := range r.Roster.Nodes {
		n := &r.Roster.Nodes[i]
		if n.Site = "far"; n.Name == subject || n.Name == neighbour {
			n.Site = "near"
		}
	}
	for _, name := range []string{neighbour, stranger} {
		r.AddStub(name, func(_ roster.Node, m any) { r.heard = append(r.heard, m) })
	}
	return r
}

// split returns the two halves of each of a slice's messages.
func split(s slice, via string) (expects, forwarded []any) {
	add := func(m wire.Expect, data []byte) {
		m.From, m.Digest = via, sha256.Sum256(data)
		expects, forwarded = append(expects, &m), append(forwarded, &wire.Forwarded{Digest: m.Digest, Bulk: wire.Bulk{Data: data}})
	}
	for _, e := range s.entries {
		add(wire.Expect{Ahead: e}, e.Data)
	}
	for _, part := range s.Parts {
		add(wire.Expect{Part: part}, part.Data)
	}
	return expects, forwarded
}

func TestAForwardedSliceIsAttestedWhicheverHalfComesFirst(t *testing.T) {
	for _, leaderFirst := range []bool{true, false} {
		r := newRigInSites(t)
		s := r.slice(0, r.entry(0, 1, 50), r.entry(0, 2, 50))
		expects, forwarded := split(s, neighbour)
		if !leaderFirst {
			r.send(neighbour, forwarded...)
		}
		r.send(shard0, expects...)
		if leaderFirst {
			wantNo[wire.Attestation](r)
			r.send(neighbour, forwarded...)
		}
		r.wantAttested(s)
		wantNo[wire.SliceNeed](r)
	}
}

// A false entry would keep out the true one, and so would cost an honest seat its slice.
func TestANeighbourCannotAlterWhatItForwards(t *testing.T) {
	r := newRigInSites(t)
	s := r.slice(0, r.entry(0, 1, 50))
	expects, forwarded := split(s, neighbour)
	forwarded[0].(*wire.Forwarded).Data = r.entry(0, 2, 50).Data
	r.send(shard0, expects...)
	r.send(neighbour, forwarded...)
	r.Run(forwardDelay + tickEvery)
	if need := want[wire.SliceNeed](r); !slices.Equal(need.Entries, []uint64{1}) {
		t.Fatalf("asked for %+v", need)
	}
	r.send(shard0, s.entries[0])
	r.wantAttested(s)
}

func TestAnEntryThatANeighbourWithholdsIsAskedOfTheLeaderAfterAWait(t *testing.T) {
	r := newRigInSites(t)
	s := r.slice(0, r.entry(0, 1, 50))
	expects, _ := split(s, neighbour)
	r.send(shard0, expects[0])
	r.send(shard0, messages(s.Parts)...)
	r.Run(forwardDelay / 2)
	wantNo[wire.SliceNeed](r)
	r.Run(forwardDelay)
	want[wire.SliceNeed](r)
}

func TestOnlyASeatInTheSameSiteIsForwardedToOrHeard(t *testing.T) {
	r := newRigInSites(t)
	for to, count := range map[string]int{neighbour: 1, stranger: 0, subject: 0, follower: 0, "nobody": 0} {
		e := r.entry(1, 1, 5)
		e.Onward = &wire.Onward{To: to}
		if r.send(shard1, e); len(take[wire.Forwarded](r)) != count {
			t.Errorf("%s is not forwarded %d messages", to, count)
		}
	}
	expects, forwarded := split(r.slice(0, r.entry(0, 1, 50)), stranger)
	r.send(shard0, append(expects, &wire.Expect{From: neighbour})...)
	r.send(stranger, forwarded...)
	if wantNo[wire.Attestation](r); len(r.subject().halves) > 0 {
		t.Errorf("it holds %d halves", len(r.subject().halves))
	}
}

func TestHalvesAreBoundedForEachSenderAndExpire(t *testing.T) {
	r := newRigInSites(t)
	s := r.slice(0, r.entry(0, 1, 50))
	expects, forwarded := split(s, neighbour)
	r.send(shard0, expects...)
	for i := range 2 * maxHalves {
		r.Node(shard1).Env.Send(subject, &wire.Expect{From: neighbour, Digest: proof.Hash{1}, Ahead: &wire.Ahead{Index: uint64(i)}})
	}
	for range 2 * maxHalfBytes / wire.MaxForwarded {
		r.send(neighbour, &wire.Forwarded{Bulk: wire.Bulk{Data: make([]byte, wire.MaxForwarded)}})
	}
	if held, most := len(r.subject().halves), len(expects)+maxHalves+maxHalfBytes/wire.MaxForwarded; held != most {
		t.Errorf("it holds %d halves, want %d", held, most)
	}
	r.send(neighbour, forwarded...)
	r.wantAttested(s)
	if r.Run(forwardLife + time.Second); len(r.subject().halves) > 0 {
		t.Errorf("it still holds %d halves", len(r.subject().halves))
	}
}
