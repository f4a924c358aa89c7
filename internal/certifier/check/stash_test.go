package check

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

// held counts the checker's parts, absence proofs and receipts of shard 0.
func (r *rig) held() [3]int {
	c := r.subject()
	return [3]int{len(c.carrier.parts.Of(0)), len(c.carrier.absences.Of(0)), len(c.tracer.receipts.Of(0))}
}

var deposits uint64 // how many have been made

// deposit returns the messages of an entry that was logged in a round, with so many bytes of absence proofs.
func deposit(round uint64, bytes int) []any {
	deadline := round + wire.DeadlineRounds
	deposits++
	return []any{
		&wire.Absences{Index: 1, Deadline: deadline, Deposit: deposits, Bulk: wire.Bulk{Data: make([]byte, bytes)}},
		&wire.Receipts{Position: proof.Position{Term: 1, Index: 1}, Deadline: deadline, Deposit: deposits, Bulk: wire.Bulk{Data: make([]byte, proof.HashSize)}},
	}
}

func TestASeatAnswersForNoEvidenceThatAPowerCutWouldTake(t *testing.T) {
	r := newRig(t, Config{})
	s := r.slice(0, r.entry(0, 1, 5))
	var whenAnswering *disk.Mem
	r.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.Saved, *wire.StepSaved:
			if whenAnswering == nil {
				whenAnswering = r.Node(subject).Disk.Clone()
			}
		}
	}
	for i, c := range []struct {
		send []any
		want [3]int
	}{
		{deposit(0, 500), [3]int{0, 1, 1}},
		{append(messages(s.entries), messages(s.Parts)...), [3]int{len(s.Parts), 1, 1}},
	} {
		whenAnswering = nil
		r.send(shard0, c.send...)
		if r.Run(tickEvery); whenAnswering == nil {
			t.Fatalf("case %d gets no answer", i)
		}
		r.Node(subject).Disk = whenAnswering
		if r.losePower(); r.held() != c.want {
			t.Fatalf("after case %d and a power cut it holds %v, want %v", i, r.held(), c.want)
		}
	}
}

func TestEvidenceStaysOnDiskForAsLongAsItCanProveAnything(t *testing.T) {
	const round = 40 // which the seat has yet to hear of
	r := newRig(t, Config{})
	r.send(shard0, deposit(round, 500)...)
	r.subject().Brief(Brief{Certified: round + carriedRounds})
	if r.losePower(); r.held() != [3]int{0, 1, 1} {
		t.Fatalf("it holds %v", r.held())
	}
	r.subject().Brief(Brief{Certified: round + carriedRounds + stashSpan})
	if r.Run(beat); len(r.Node(subject).Disk.Files()) > 0 {
		t.Fatalf("these are left: %v", r.Node(subject).Disk.Files())
	}
}

func TestAbsenceProofsThatTheirReceiptsHaveOvertakenAreAnsweredFor(t *testing.T) {
	r, messages := newRig(t, Config{}), deposit(0, 500)
	if r.send(shard0, messages[1]); want[wire.Saved](r).Absences {
		t.Fatal("it answers for absence proofs that it lacks")
	}
	if r.send(shard0, messages[0]); !want[wire.Saved](r).Absences {
		t.Fatal("it does not answer for them")
	}
}

func TestADepositFromAFarRoundIsNeitherStoredNorAnswered(t *testing.T) {
	r := newRig(t, Config{})
	r.send(shard0, deposit(1<<40, 500)...)
	if wantNo[wire.Saved](r); len(r.Node(subject).Disk.Files()) > 0 {
		t.Fatalf("it has written %v", r.Node(subject).Disk.Files())
	}
}

// shareOneMachine moves every node to one host, so that the checker has a thirteenth of its disk.
func (r *rig) shareOneMachine() {
	r.Roster = r.Roster.Next()
	for i := range r.Roster.Nodes {
		r.Roster.Nodes[i].Address = fmt.Sprint("127.0.0.1:", 7000+i)
	}
}

// It is expected to fail, and is in the known issues.
func TestOpenEvidenceOutlastsAPowerCutAtAnyLoadOnASharedMachine(t *testing.T) {
	r := newRig(t, Config{})
	r.shareOneMachine()
	for range 8 {
		r.send(shard0, deposit(0, 3<<20)...)
	}
	r.losePower()
	known.Check(t, r.held()[1] == 8, "absence proofs that it has answered for are lost")
}

func TestEvidenceThatWasLeftOutIsStoredOnceItsShardStops(t *testing.T) {
	const bytes = 3 << 20
	for name, c := range map[string]struct {
		trouble func(*rig)
		atLeast int // absence messages of the eight, on the disk when they are answered
		atMost  int
	}{
		"a machine of its own": {func(*rig) {}, 8, 8},
		"a shared machine":     {(*rig).shareOneMachine, 1, 7},
		"a disk with no room":  {func(r *rig) { r.Node(subject).Disk.SetFree(stashReserve - 1) }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			r.AddStub(roster.GatewayName(0), nil)
			c.trouble(r)
			for range 8 {
				r.send(shard0, deposit(0, bytes)...)
			}
			if answers := take[wire.Saved](r); len(answers) != 8 {
				t.Fatalf("%d deposits of 8 are answered", len(answers))
			}
			early := r.Node(subject).Disk.Clone()
			r.Node(subject).Disk.SetFree(2 * stashReserve)
			r.send(roster.GatewayName(0), &wire.Stopped{})
			r.Run(2 * time.Second)
			if r.losePower(); r.held()[1] < 8 {
				t.Fatalf("once the shard has stopped, a power cut leaves %v", r.held())
			}
			r.Node(subject).Disk = early
			if r.losePower(); r.held()[1] < c.atLeast || r.held()[1] > c.atMost {
				t.Fatalf("before that, a power cut leaves %v", r.held())
			}
		})
	}
}
