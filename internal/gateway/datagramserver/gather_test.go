package datagramserver

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/udp"
	"keelstone.example/keelstone/proof"
)

// submission is a call of Submit.
type submission struct {
	at       time.Duration
	requests int
}

// counter is a backend that notes its submissions.
type counter struct {
	Backend
	began time.Time

	mu  sync.Mutex
	got []submission
}

func (c *counter) Submit(requests []Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.got = append(c.got, submission{time.Since(c.began), len(requests)})
}

// read gives the reader some like requests, in buffers that are then used again.
func (r rig) read(count int, asked *pb.StreamRequest) {
	k, batch := r.keys.ring.Load().keys[0], make([]udp.Datagram, count)
	for i := range batch {
		contents := datagram.Contents{Stamp: k.clock(time.Now()), Token: "any", Asked: asked}
		batch[i].Remote = netip.MustParseAddrPort("192.0.2.1:9")
		batch[i].Data, _, _ = datagram.SealRequest(datagram.Seal, proof.Hash{}, k.Public, datagram.ID{}, contents)
	}
	r.take(batch, false)
	for _, d := range batch {
		clear(d.Data)
	}
}

func TestRequestsAreGatheredOnlyWhileTheyAreUnwanted(t *testing.T) {
	const slot, beat, due = 20 * millisecond, 100 * millisecond, 20*millisecond - submitTime
	type read struct {
		at    time.Duration
		count int
		asked *pb.StreamRequest
	}
	lookup, spend, prompt := &pb.StreamRequest{StateId: []byte{1}}, new(pb.StreamRequest), &pb.StreamRequest{Tag: datagram.Prompt}
	full := slices.Repeat([]read{{0, udp.BatchSize, spend}}, maxGathered/udp.BatchSize)
	for name, c := range map[string]struct {
		reads []read
		want  []submission
	}{
		"a lone lookup":               {[]read{{0, 1, lookup}}, []submission{{due, 1}}},
		"broken groups, then silence": {[]read{{0, 11, lookup}, {gatherFor, 18, lookup}}, []submission{{due, 29}}},
		"a broken group at the end":   {[]read{{due - gatherFor - millisecond, 11, lookup}}, []submission{{due, 11}}},
		"some come late":              {[]read{{0, 11, lookup}, {due + millisecond, 11, lookup}}, []submission{{due, 11}, {due + millisecond, 11}}},
		"spends outwait lookups":      {[]read{{0, 3, spend}, {0, 2, lookup}, {slot, 4, spend}}, []submission{{due, 2}, {maxGathering, 7}}},
		"but not their beat":          {[]read{{beat - slot, 3, spend}}, []submission{{beat - 2*submitTime, 3}}},
		"a prompt spend":              {[]read{{0, 3, spend}, {gatherFor, 1, prompt}}, []submission{{gatherFor, 4}}},
		"a full batch":                {full, []submission{{0, maxGathered}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig()
			backend := &counter{Backend: r.backend, began: time.Now()}
			r.backend, r.Unwanted = backend, func() (lookups, spends time.Duration) {
				return slot - time.Since(backend.began)%slot, beat - time.Since(backend.began)%beat
			}
			go r.flushGathered(t.Context().Done())
			for _, read := range c.reads {
				time.Sleep(read.at - time.Since(backend.began))
				synctest.Wait()
				r.read(read.count, read.asked)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			if !slices.Equal(backend.got, c.want) {
				t.Errorf("%s: submitted %v, want %v", name, backend.got, c.want)
			}
		})
	}
}
