package roster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/proof"
)

// A step is a change of the roster that needs no operator's key. Anyone may ask for one, so two things bound it.
//
// The rules here are a pure function of the roster, on which every seat agrees. A step can put a learner on a machine
// that the operator has listed, and give it one replica's place or a place that the operator has asked for. It can do
// nothing else: no step lists a machine, touches another role, or makes a shard depend on one site or machine.
//
// What the roster cannot show, each seat judges for itself: that a replica is silent, and that a learner has all that it held.

// Action is what a step does.
type Action uint8

// A learner is added, closes its place if that has a holder, and is promoted. Until then, it can all be undone.
const (
	// AddLearner lists a learner for a place, under the key that a machine offers.
	AddLearner Action = iota + 1
	// Close stops the place's holder from counting, so that it can come to hold nothing alone. Reopen undoes that.
	Close
	Reopen
	// Promote gives the learner its place. A shard grows by pairs, so a new place is filled together with the one after it.
	Promote
	DropLearner
)

var actionNames = [...]string{AddLearner: "add", Close: "close", Reopen: "reopen", Promote: "promote", DropLearner: "drop"}

func (a Action) String() string {
	if a < AddLearner || a > DropLearner {
		return fmt.Sprintf("action(%d)", uint8(a))
	}
	return actionNames[a]
}

// SignedVersion is that of the last roster which the operator asked for.
func (r *Roster) SignedVersion() uint64 { return r.Version - r.Steps }

// Step asks for one such change. Nobody signs it.
type Step struct {
	// Replaces is the hash of the present roster.
	Replaces proof.Hash
	Do       Action
	// Shard and Index name the learner, and so its place.
	Shard uint16
	Index uint8
	// Offer is for AddLearner alone.
	Offer Offer `cbor:",omitzero"`
}

// Learner names the learner.
func (s Step) Learner() string { return LearnerName(s.Shard, int(s.Index)) }

func (s Step) String() string { return fmt.Sprint(s.Do, " ", s.Learner()) }

// Ask returns the request that a step follow v's roster.
func (v *View) Ask(s Step) Request {
	s.Replaces = v.Entry().Roster
	return Request{Step: &s}
}

func (s *Step) statement(network proof.Hash) []byte {
	return Statement("step", network, s.Replaces, s.Do, s.Shard, s.Index, sha256.Sum256([]byte(s.Offer.Machine)), s.Offer.Serial, s.Offer.Key)
}

func (s *Step) apply(network proof.Hash, now, next *View) error {
	switch {
	case s.Replaces != now.Entry().Roster:
		return fmt.Errorf("the step does not follow roster version %d: %w", now.Entry().Version, ErrOutdated)
	case now.AwaitsRoster(): // the present one may be a thief's
		return errors.New("the operator's new key has yet to sign a roster")
	case s.Do == AddLearner:
		if err := now.Roster.CheckOffer(network, s.Offer); err != nil {
			return err
		}
	case s.Offer != Offer{}:
		return errors.New("only a step that adds a learner takes an offer")
	}
	r, err := now.Roster.After(*s)
	if err != nil {
		return err
	}
	r.Steps = now.Roster.Steps + 1
	return next.derive(now, r)
}

// After returns the roster that a step makes of r, or says which rule it breaks. It does not verify the step's offer.
func (r *Roster) After(s Step) (*Roster, error) {
	learner, listed := r.Learner(s.Shard, int(s.Index))
	if listed == (s.Do == AddLearner) {
		return nil, fmt.Errorf("cannot %v, which the roster %s", s, map[bool]string{true: "has already", false: "does not have"}[listed])
	}
	next := r.Next()
	var err error
	switch s.Do {
	case AddLearner:
		err = next.addLearner(NewNode(Learner, s.Shard, int(s.Index)), s.Offer)
	case Close, Reopen:
		err = next.setClosing(learner, s.Do == Close)
	case Promote:
		err = next.promote(learner)
	case DropLearner:
		if !r.MayDrop(learner) {
			return nil, fmt.Errorf("only the operator can drop %s, whose folder the operator wrote", learner.Name)
		}
		next.dropLearner(learner.Name)
	default:
		err = errors.New("no step does that")
	}
	if err == nil {
		next.StrikeOut(r)
		err = errors.Join(next.Check(), r.CheckSuccessor(next))
	}
	if err != nil {
		return nil, fmt.Errorf("cannot %v: %w", s, err)
	}
	return next, nil
}

// Learner returns the one for a place, if there is one.
func (r *Roster) Learner(shard uint16, index int) (Node, bool) {
	n, listed := r.Node(LearnerName(shard, index))
	return n, listed && !n.Removed()
}

// MayDrop reports whether a step can drop a learner. One whose folder is still to be copied may be silent for days, and no step could make another.
func (r *Roster) MayDrop(learner Node) bool {
	return learner.On != "" || !r.Planned(learner.Shard, learner.Index)
}

func (r *Roster) addLearner(n Node, o Offer) error {
	if err := r.CheckVacancy(n.Shard, n.Index); err != nil {
		return err
	}
	m, _ := r.Machine(o.Machine)
	if err := r.CheckSpare(m, n.Shard, n.Index); err != nil {
		return err
	}
	n, err := r.Place(n, o)
	r.Reinstate(n)
	return err
}

// CheckVacancy reports why no step can add a learner for a place now, on whichever machine.
//
// A shard has one repair at a time. That does not wait for a planned change, whose folder may not have been copied yet.
// Nor do planned ones wait for each other here: a replica that was to leave may have died, and the others then wait for its place.
func (r *Roster) CheckVacancy(shard uint16, index int) error {
	have, planned := len(r.Replicas(shard)), r.Planned(shard, index)
	switch {
	case have < FewestToChange || r.CallsOff(shard):
		return fmt.Errorf("shard %d must have %d replicas, and not be called off", shard, FewestToChange)
	case index >= have && (!planned || index > have+1):
		return errors.New("the operator has not asked for that place next")
	}
	for _, other := range r.LearnersOf(shard) {
		if other.Index == index || !planned && !r.Planned(shard, other.Index) {
			return fmt.Errorf("%s comes first, as a shard has one repair at a time", other.Name)
		}
	}
	return nil
}

// CheckSpare reports why no step can put the learner for a place on a machine.
func (r *Roster) CheckSpare(m Machine, shard uint16, index int) error {
	replicas := r.Replicas(shard)
	holder, held := r.Node(AggregatorName(shard, index))
	departure, _ := r.DepartureOf(holder.Name)
	switch {
	case r.Drains(m.Name):
		return fmt.Errorf("%s is being drained", m.Name)
	case !m.Takes(Aggregator) || r.Room(m) == 0:
		return fmt.Errorf("%s takes no more replicas", m.Name)
	case departure.To != "" && departure.To != m.Name:
		return fmt.Errorf("%s is to move to %s", holder.Name, departure.To)
	case m.Site == "" && len(r.Sites()) > 0:
		return fmt.Errorf("%s has no site", m.Name)
	}
	// Any of the shard's other learners may be promoted first or never, so they count beside those that they would succeed.
	inSite := 1
	for _, other := range slices.Concat(replicas, r.LearnersOf(shard)) {
		if r.SharesMachine(other, m) && (other.Index != index || departure.To == "") {
			return fmt.Errorf("%s already runs %s", m.Name, other.Name)
		}
		if other.Site == m.Site && other.Index != index {
			inSite++
		}
	}
	size := len(replicas)
	if !held {
		size += 2
	}
	if stays := held && holder.Site == m.Site; m.Site != "" && !stays && 2*inSite > size {
		return fmt.Errorf("losing site %s would then stop shard %d", m.Site, shard)
	}
	return nil
}

// SharesMachine reports whether a node runs on m. One that was there before m joined is known by its host.
func (r *Roster) SharesMachine(n Node, m Machine) bool {
	if n.On != "" || !strings.EqualFold(n.Machine(), m.Host) {
		return n.On == m.Name
	}
	return !m.IsLocal()
}

// IsLocal reports whether m is one of those that a single computer plays, for a trial.
func (m Machine) IsLocal() bool { return m.Host == "127.0.0.1" }

func (r *Roster) setClosing(learner Node, closing bool) error {
	other := func(n Node) bool { return n.Closing && n.Index != learner.Index }
	switch have := len(r.Replicas(learner.Shard)); {
	case learner.Closing == closing:
		return errors.New("that is so already")
	case closing && (learner.Index >= have || have < FewestToChange):
		return errors.New("its place has no holder that the shard can do without")
	case closing && slices.ContainsFunc(r.LearnersOf(learner.Shard), other):
		return errors.New("a shard can do without only one replica at a time")
	}
	learner.Closing = closing
	r.Put(learner)
	return nil
}

// Promoted lists the learners that get their places if this one is promoted. It is empty if that one's partner is missing.
func (r *Roster) Promoted(learner Node) []Node {
	have := len(r.Replicas(learner.Shard))
	if learner.Index < have {
		return []Node{learner}
	}
	if partner, listed := r.Learner(learner.Shard, have+1); listed && learner.Index == have {
		return []Node{learner, partner}
	}
	return nil
}

func (r *Roster) promote(learner Node) error {
	have, promoted := len(r.Replicas(learner.Shard)), r.Promoted(learner)
	switch {
	case learner.Index < have && !learner.Closing:
		return errors.New("its place is not closed yet")
	case len(promoted) == 0 || have < FewestToChange:
		return fmt.Errorf("a shard grows from %d replicas or more, by the next two places at once", FewestToChange)
	case learner.Index >= have && slices.ContainsFunc(r.LearnersOf(learner.Shard), func(n Node) bool { return n.Closing }):
		return errors.New("a shard cannot grow while one of its places is closed")
	}
	for _, l := range promoted {
		r.seat(l)
	}
	return nil
}

// seat gives a learner's key and address the name of its place.
func (r *Roster) seat(learner Node) {
	n := learner
	n.Name, n.Role, n.Closing, n.FormerKeys, n.ForgottenKeys = AggregatorName(n.Shard, n.Index), Aggregator, false, nil, 0
	r.Reinstate(n)
	r.Nodes, r.index = slices.DeleteFunc(r.Nodes, func(other Node) bool { return other.Name == learner.Name }), nil
	if len(learner.FormerKeys) > 0 {
		removed := NewNode(Learner, n.Shard, n.Index)
		removed.FormerKeys = learner.FormerKeys
		r.Put(removed)
	}
}

// dropLearner keeps its key as a former one, so that it is told why it is refused.
func (r *Roster) dropLearner(name string) {
	n := r.Rekey(name, nil)
	n.Address, n.Admin, n.Site, n.On, n.Closing = "", "", "", "", false
}

// DropLearnerOf drops the learner for a place, if there is one. It is for a roster that is not yet shared.
func (r *Roster) DropLearnerOf(shard uint16, index int) {
	if n, listed := r.Learner(shard, index); listed {
		r.dropLearner(n.Name)
	}
}

// Settled returns the roster as it will be once every learner has its place. It is for judging a layout, and may be malformed.
func (r *Roster) Settled() *Roster {
	settled := r.Next()
	settled.Version = r.Version
	for _, l := range r.Learners() {
		settled.seat(l)
	}
	return settled
}
