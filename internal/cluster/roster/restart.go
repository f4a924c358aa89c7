package roster

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/proof"
)

// Restart asks that a shard whose replicas have lost their log start a new one.
// The roster that adds it gives each of those replicas a new key.
//
// It has happened once a certified cut shows At. That round changes none of the
// shard's roots, and cuts only move forward, so a restart can be used only once.
type Restart struct {
	Shard uint16 `json:"shard"`
	// Replaces is the last term in which the old log was marked.
	Replaces uint64 `json:"replaces"`
	// At is the position that the new log starts after. It is above all of the old one.
	At proof.Position `json:"at"`
}

// Awaits reports whether the restart has yet to happen, as of a cut. The term alone
// does not show that: a lying replica of the old log can move its cut to any term.
func (s Restart) Awaits(cut proof.Cut) bool {
	span, _ := cut.Of(s.Shard)
	return span.Term < s.At.Term || span.Index < s.At.Index
}

// RestartOf returns a shard's latest restart, if it has had one.
func (r *Roster) RestartOf(shard uint16) (Restart, bool) {
	i := slices.IndexFunc(r.Restarts, func(s Restart) bool { return s.Shard == shard })
	if i < 0 {
		return Restart{}, false
	}
	return r.Restarts[i], true
}

// NeedsArchive reports whether a shard has a restart, and its new log has not passed it in a cut.
// Once it has, a majority of the new replicas have everything, and are the better source.
func (r *Roster) NeedsArchive(shard uint16, cut proof.Cut) bool {
	restart, restarted := r.RestartOf(shard)
	span, _ := cut.Of(shard)
	return restarted && span.Index <= restart.At.Index
}

// Awaited lists the restarts that have yet to happen, as of a cut.
func (r *Roster) Awaited(cut proof.Cut) (restarts []Restart) {
	for _, s := range r.Restarts {
		if s.Awaits(cut) {
			restarts = append(restarts, s)
		}
	}
	return restarts
}

// SetRestart puts s in place of its shard's last restart. It is for a roster that is not yet shared.
func (r *Roster) SetRestart(s Restart) {
	others := slices.DeleteFunc(r.Restarts, func(old Restart) bool { return old.Shard == s.Shard })
	r.Restarts = append(others, s)
}

func (r *Roster) checkRestarts() error {
	shards := r.Shards()
	for i, s := range r.Restarts {
		again := slices.ContainsFunc(r.Restarts[:i], func(o Restart) bool { return o.Shard == s.Shard })
		if again || !slices.Contains(shards, s.Shard) || s.At.Term <= s.Replaces {
			return fmt.Errorf("roster has an impossible restart of shard %d", s.Shard)
		}
	}
	return nil
}

// checkNewRestarts lets a restart give way only to a later one, and lets no key of the old log into the new.
func (r *Roster) checkNewRestarts(next *Roster) error {
	for _, shard := range r.Shards() {
		old, _ := r.RestartOf(shard)
		now, _ := next.RestartOf(shard)
		if now == old {
			continue
		}
		if now.At.Term <= old.At.Term || now.At.Index <= old.At.Index {
			return fmt.Errorf("a new roster can change the restart of shard %d only for a later one", shard)
		}
		for _, replica := range r.Replicas(shard) {
			if n, _ := next.Node(replica.Name); n.Key.Equal(replica.Key) {
				return fmt.Errorf("a roster that restarts shard %d must give %s a new key", shard, replica.Name)
			}
		}
	}
	return nil
}
