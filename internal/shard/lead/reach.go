package lead

import (
	"math/bits"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Silence is counted in pulses and not in time, so a replica that was itself stalled blames nobody.
const (
	probePulses = 4 // between probes
	sparePulses = 2 * probePulses
	quietPulses = 6  // with no answer, after which a node is quiet
	lostPulses  = 12 // and lost
)

// Needs names the nodes that a replica would work with as leader.
//
// A leader needs no link to the sequencer, since its followers relay. That
// works if the sequencer reaches most of them, which is the sequencer's need.
type Needs struct {
	Gateways, Peers []roster.Node
	Checkers        [proof.CommitteeSize]string // who checks the shard for each seat: its voter, a checker or nobody
	Children        [][]roster.Node             // the replicas of each shard that is being split from this one
	// Spares are the checkers that a seat may give the shard to. They are probed only so that they know whether it reaches them.
	Spares []roster.Node
}

// Gaps is what a replica does not reach, of what it needs. A shard is reached if most of its replicas are.
type Gaps struct {
	Gateways, Peers, Children int
	AllGateways               bool
	Seats                     bool // it reaches fewer than five, each with its checker
}

// Reach finds out which nodes answer a replica. An answer shows that the link works both ways.
type Reach struct {
	pulses  int
	silence map[string]int // pulses since each node answered, or was first needed
	// Checkers are timed by their seats, since a voter may move the shard from one silent checker to the next.
	checkers [proof.CommitteeSize]int
	needs    Needs
}

// Pulse takes what is needed just now, and returns the nodes to probe. Voters are
// not among them, as they answer an echo at every pulse. Nor are gateways, which answer each status with a poll.
func (r *Reach) Pulse(needs Needs) (probe []string) {
	before := r.silence
	r.needs, r.silence = needs, make(map[string]int, len(before))
	for _, n := range needs.Gateways {
		r.silence[n.Name] = before[n.Name] + 1
	}
	for _, n := range slices.Concat(needs.Peers, slices.Concat(needs.Children...)) {
		r.silence[n.Name], probe = before[n.Name]+1, append(probe, n.Name)
	}
	for seat, checker := range needs.Checkers {
		voter := roster.CertifierName(seat)
		r.silence[voter] = before[voter] + 1
		r.checkers[seat]++
		if checker != voter && checker != "" {
			probe = append(probe, checker)
		}
	}
	r.pulses++
	if r.pulses%probePulses != 1 {
		return nil
	}
	for _, n := range needs.Spares {
		if r.pulses%sparePulses == 1 && !slices.Contains(probe, n.Name) {
			probe = append(probe, n.Name)
		}
	}
	return probe
}

// NoteAnswer takes a node's answer to a probe, an echo or a status.
func (r *Reach) NoteAnswer(from string) {
	delete(r.silence, from)
	if seat := slices.Index(r.needs.Checkers[:], from); seat >= 0 {
		r.checkers[seat] = 0
	}
}

// Gaps returns what has been silent for long, and what for a short while.
func (r *Reach) Gaps() (lost, quiet Gaps) { return r.gaps(lostPulses), r.gaps(quietPulses) }

// Seats has a bit for each seat that is not even quiet.
func (r *Reach) Seats() uint8 { return r.seats(quietPulses) }

func (r *Reach) seats(limit int) (reached uint8) {
	for seat, checker := range r.checkers {
		if max(checker, r.silence[roster.CertifierName(seat)]) <= limit {
			reached |= 1 << seat
		}
	}
	return reached
}

func (r *Reach) gaps(limit int) Gaps {
	silent := func(nodes []roster.Node) (count int) {
		for _, n := range nodes {
			if r.silence[n.Name] > limit {
				count++
			}
		}
		return count
	}
	mostlySilent := func(shards [][]roster.Node) (count int) {
		for _, replicas := range shards {
			if 2*silent(replicas) > len(replicas) {
				count++
			}
		}
		return count
	}
	seats := bits.OnesCount8(r.seats(limit))
	n := r.needs
	g := Gaps{Gateways: silent(n.Gateways), Peers: silent(n.Peers), Children: mostlySilent(n.Children)}
	g.AllGateways, g.Seats = g.Gateways > 0 && g.Gateways == len(n.Gateways), seats < proof.Quorum
	return g
}
