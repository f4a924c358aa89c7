package sim

import (
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	// licenceLife is written out, like the quorum.
	licenceLife = time.Minute
	// noticeTime is how long a voter may take to see that an approval was withdrawn.
	noticeTime = 100 * time.Millisecond
)

// checkCrew looks at what an honest voter or replica sends, for the rules about checkers.
func (r *run) checkCrew(from *machine, to string, message any) {
	switch m := message.(type) {
	case *check.Brief:
		if m.Licence != nil {
			r.checkLicence(from, to, m.Licence)
		}
	case *wire.Echo:
		if n, _ := r.Roster.Node(m.Checker); n.Role == roster.Checker && !r.everApproved(n.Name) {
			r.failf("unapproved-checker", "%s gives a shard to %s, which its operator never approved", from, n.Name)
		}
	case *wire.Ahead, *wire.SlicePart:
		n, _ := r.Roster.Node(to)
		if n.Role == roster.Certifier && !r.crews.selfReliant[n.Index] && !r.plan.suspects.Has(n.Index) {
			r.failf("spends-through-a-voter", "%s sends %T to %s, whose seat has checkers", from, m, to)
		}
	}
}

func (r *run) checkLicence(voter *machine, to string, l *wire.Licence) {
	r.saw("licences")
	c := r.checkerNamed(to)
	justWithdrawn := c.withdrawnAt > 0 && r.Elapsed()-c.withdrawnAt <= noticeTime && l.Key == c.withdrawnKey
	if key, listed := r.crews.approved[voter.id.Index][to]; (!listed || key != l.Key) && !justWithdrawn && voter.troubles == 0 {
		r.failf("unapproved-checker", "%s licenses a key for %s that its operator has not approved", voter, to)
	}
	if most := r.rounds.number() + uint64(licenceLife/r.plan.roundLength); l.Until > most {
		r.failf("licence-too-long", "%s licenses %s up to round %d, at round %d", voter, to, l.Until, r.rounds.number())
	}
}

func (r *run) checkerNamed(name string) *checker {
	for _, c := range r.crews.all {
		if c.Name == name {
			return c
		}
	}
	return nil
}

func (r *run) everApproved(name string) bool {
	c := r.checkerNamed(name)
	_, listed := r.crews.approved[c.seat][name]
	return listed || c.withdrawnAt > 0
}
