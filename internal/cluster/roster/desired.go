package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/proof"
)

const (
	// DefaultRepairAfter outlasts a machine's restart.
	DefaultRepairAfter = 10 * time.Minute
	// LeastRepairAfter is for trials. It outlasts an election.
	LeastRepairAfter = 5 * time.Second
	// FewestToChange is how many replicas a shard needs to go on while one changes hands, or while it gains two.
	FewestToChange = 3
)

// Desired is what the operator has asked for, and the nodes do not show yet. The seats take the
// Steps that lead there, with no further use of the operator's key, and strike out what is done.
// The shards that are still to come are in Roster.Splits, and the spares are the Machines with room.
type Desired struct {
	// Growth lists the shards that are to have more replicas.
	Growth []Growth `json:"growth,omitempty"`
	// Departures lists the replicas that are to give their names to successors.
	Departures []Departure `json:"departures,omitempty"`
	// Draining names the machines that are to have no replica, as Node.Home does.
	Draining []string `json:"draining,omitempty"`
	// Reserved has the addresses, on machines that have joined, of certifiers that wait for approval. No step gives their slots away.
	Reserved []string `json:"reserved,omitempty"`
	// RepairAfter is how long a replica may be silent before a spare takes its place. Zero is DefaultRepairAfter.
	RepairAfter time.Duration `json:"repair_after_ns,omitempty"`
}

// Growth is the number of replicas that a shard is to have.
type Growth struct {
	Shard    uint16 `json:"shard"`
	Replicas int    `json:"replicas"`
}

// Departure asks that the replica with this name and key be succeeded.
type Departure struct {
	Name string          `json:"name"`
	Key  proof.PublicKey `json:"key"`
	// To is the successor's machine, as Node.Home names it. If it is empty, any spare will do.
	To string `json:"to,omitempty"`
}

// IsZero reports whether nothing is asked for.
func (d Desired) IsZero() bool { return d.Equal(Desired{}) }

// Equal reports whether two ask for the same.
func (d Desired) Equal(other Desired) bool {
	return slices.Equal(d.Growth, other.Growth) && slices.Equal(d.Departures, other.Departures) &&
		slices.Equal(d.Draining, other.Draining) && slices.Equal(d.Reserved, other.Reserved) && d.RepairAfter == other.RepairAfter
}

// Clone returns a copy that shares nothing.
func (d Desired) Clone() Desired {
	return Desired{slices.Clone(d.Growth), slices.Clone(d.Departures), slices.Clone(d.Draining), slices.Clone(d.Reserved), d.RepairAfter}
}

// RepairAfter is Desired.RepairAfter, or its default.
func (r *Roster) RepairAfter() time.Duration {
	return cmp.Or(r.Desired.RepairAfter, DefaultRepairAfter)
}

// Drains reports whether a machine is to have no replica.
func (r *Roster) Drains(home string) bool {
	return slices.ContainsFunc(r.Desired.Draining, func(name string) bool { return strings.EqualFold(name, home) })
}

// DesiredReplicas is how many replicas a shard is to have.
func (r *Roster) DesiredReplicas(shard uint16) int {
	want := len(r.Replicas(shard))
	for _, g := range r.Desired.Growth {
		if g.Shard == shard {
			want = max(want, g.Replicas)
		}
	}
	return want
}

// DepartureOf returns the operator's request that the named replica be succeeded, if there is one.
func (r *Roster) DepartureOf(name string) (Departure, bool) {
	for _, d := range r.Desired.Departures {
		if d.Name == name && r.Lists(name, d.Key[:]) {
			return d, true
		}
	}
	return Departure{}, false
}

// Planned reports whether the operator has asked for a new replica in a place. One in any other is a repair.
func (r *Roster) Planned(shard uint16, index int) bool {
	holder, held := r.Node(AggregatorName(shard, index))
	if !held {
		return index < r.DesiredReplicas(shard)
	}
	_, departs := r.DepartureOf(holder.Name)
	return departs || r.Drains(holder.Home())
}

// Grow asks that a shard have so many replicas. It is for a roster that is not yet shared.
func (r *Roster) Grow(shard uint16, replicas int) {
	others := slices.DeleteFunc(r.Desired.Growth, func(g Growth) bool { return g.Shard == shard })
	r.Desired.Growth = append(others, Growth{shard, replicas})
}

// Depart asks that a replica be succeeded, on the machine to if that is set. It is for a roster that is not yet shared.
func (r *Roster) Depart(n Node, to string) {
	r.Stay(n.Name)
	r.Desired.Departures = append(r.Desired.Departures, Departure{n.Name, proof.PublicKey(n.Key), to})
}

// Stay takes back a Depart.
func (r *Roster) Stay(name string) {
	r.Desired.Departures = slices.DeleteFunc(r.Desired.Departures, func(d Departure) bool { return d.Name == name })
}

// StrikeOut ends a draft of the roster after before. It takes out of the desired state what is done or can no longer be,
// and drops each learner whose place is gone or has changed hands. It is for a roster that is not yet shared.
func (r *Roster) StrikeOut(before *Roster) {
	d := &r.Desired
	d.Growth = slices.DeleteFunc(d.Growth, func(g Growth) bool {
		have := len(r.Replicas(g.Shard))
		return have == 0 || have >= g.Replicas
	})
	d.Departures = slices.DeleteFunc(d.Departures, func(d Departure) bool { return !r.Lists(d.Name, d.Key[:]) })
	d.Draining = slices.DeleteFunc(d.Draining, func(home string) bool {
		_, joined := r.Machine(home)
		return !joined && !slices.ContainsFunc(r.Aggregators(), func(n Node) bool { return strings.EqualFold(n.Home(), home) })
	})
	for _, l := range r.Learners() {
		if l.Index >= r.DesiredReplicas(l.Shard) || r.outdates(l, before) {
			r.dropLearner(l.Name)
		}
	}
}

// outdates reports whether a learner that before has too was made for another holder of its place, or for another log.
func (r *Roster) outdates(learner Node, before *Roster) bool {
	place := AggregatorName(learner.Shard, learner.Index)
	was, _ := before.Node(place)
	is, _ := r.Node(place)
	old, _ := before.RestartOf(learner.Shard)
	now, _ := r.RestartOf(learner.Shard)
	return before.Lists(learner.Name, learner.Key) && (!was.Key.Equal(is.Key) || old != now)
}

func (r *Roster) checkDesired() error {
	d := r.Desired
	switch {
	case d.RepairAfter != 0 && d.RepairAfter < LeastRepairAfter:
		return fmt.Errorf("a replica cannot be repaired after less than %v of silence", LeastRepairAfter)
	case len(d.Growth) > MaxShards || len(d.Departures) > MaxNodes || len(d.Draining) > MaxNodes:
		return errors.New("roster asks for more changes than it has nodes")
	}
	for _, g := range d.Growth {
		if g.Replicas > MaxReplicas || g.Replicas%2 == 0 {
			return fmt.Errorf("shard %d cannot grow to %d replicas", g.Shard, g.Replicas)
		}
	}
	return nil
}
