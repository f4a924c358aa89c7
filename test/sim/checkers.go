package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// crews is the checker processes of a run, and what each seat's operator has approved.
// Their disks have no faults but a loss of power, so they are not among the run's machines.
type crews struct {
	all      []*checker
	approved [proof.CommitteeSize]map[string]proof.PublicKey
	// selfReliant says that a seat has at some time had no approved checker.
	selfReliant [proof.CommitteeSize]bool
	troubled    [proof.CommitteeSize]int // faults of a seat's checkers, until they have settled
	seatsDown   int
}

// checker is one checker process, with the faults that it suffers.
type checker struct {
	*simloop.Node
	run          *run
	seat         int
	attests      ed25519.PrivateKey // the key in its folder
	status       wire.Status
	licence      *wire.Licence
	heldDown     int
	starting     int // it has been listed, and has yet to run
	removed      bool
	withdrawnAt  time.Duration
	withdrawnKey proof.PublicKey

	failing failing
	lag     time.Duration // of a slow one
}

// failing is how a checker that reports in as usual lets its seat down.
type failing string

const (
	works    failing = ""
	slowJobs failing = "checker-slow"
	slowLink failing = "checker-far"
	mute     failing = "checker-silent"
	garbles  failing = "checker-garbles"
	// blind attests at once, and has checked nothing. Its seat counts as a liar.
	blind failing = "checker-lies"
)

func (c *checker) String() string { return c.Name }

func (r *run) staffed() bool {
	return r.inTheme(Checkers) || r.inTheme(SickCheckers) || r.inTheme(ForgedLicences) || (r.inTheme(LastingCuts) || r.inTheme(PowerCuts)) && r.result.Seed%2 == 0
}

// hireCheckers gives the seats their first checkers. Outside one theme, some seats have none.
func (r *run) hireCheckers() {
	for seat := range proof.CommitteeSize {
		r.crews.approved[seat] = map[string]proof.PublicKey{}
		count := 0
		if r.staffed() {
			count = either(r.inTheme(SickCheckers), oneOf(r.Rand(), 2, 3), oneOf(r.Rand(), 0, 1, 2, 2, 3))
		}
		r.crews.selfReliant[seat] = count == 0
		for range count {
			r.listChecker(seat).approve()
		}
	}
}

// listChecker does the network operator's part. The checker has a key that its seat knows nothing of.
func (r *run) listChecker(seat int) *checker {
	c := &checker{run: r, seat: seat}
	c.Node = r.AddStopped(r.AddChecker(seat).Name, c.boot)
	c.attests = r.newKey()
	r.crews.all = append(r.crews.all, c)
	return c
}

func (r *run) newKey() ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, r.Rand().Uint64()))
	return ed25519.NewKeyFromSeed(seed[:])
}

func publicOf(key ed25519.PrivateKey) proof.PublicKey { return proof.PublicKey(key[32:]) }

// approve does the part of the seat's own operator.
func (c *checker) approve() { c.run.crews.approved[c.seat][c.Name] = publicOf(c.attests) }

func (c *checker) approved() bool {
	_, listed := c.run.crews.approved[c.seat][c.Name]
	return listed && !c.removed
}

func (m *machine) approvedCheckers() map[string]proof.PublicKey {
	return m.run.crews.approved[m.id.Index]
}

func (r *run) crewOf(seat int) []*checker {
	return slices.DeleteFunc(slices.Clone(r.crews.all), func(c *checker) bool { return c.seat != seat || !c.approved() })
}

func (r *run) superviseCheckers() {
	for _, c := range r.crews.all {
		if c.Err != nil {
			r.failf("node-stopped", "%s: %v", c, c.Err)
		}
		if !c.Up() && c.heldDown == 0 && !c.removed && r.publisher.equip(c.Node) {
			c.Restart()
		}
	}
}

func (r *run) unreadyChecker() string {
	for _, m := range r.certifiers() {
		for _, c := range r.crewOf(m.id.Index) {
			if m.lie == honest && (!c.Up() || !c.status.Ready) {
				return c.Name + " is not ready"
			}
		}
	}
	return ""
}

// shift is one run of a checker's process.
type shift struct {
	loop.Loop
	c    *checker
	node *check.Remote
}

func (c *checker) boot(env loop.Env) (loop.Handler, error) {
	s := &shift{Loop: env.Loop, c: c}
	env.Loop, c.status, c.licence = s, wire.Status{}, nil
	var err error
	s.node, err = check.StartRemote(env, check.Config{Workers: 2}, func() ed25519.PrivateKey { return c.attests })
	return s, err
}

// Handle implements loop.Handler.
func (s *shift) Handle(from roster.Node, message any) {
	c := s.c
	if brief, ok := message.(*check.Brief); ok {
		c.licence = brief.Licence
	}
	if part, ok := message.(*wire.SlicePart); ok && c.failing == blind {
		m := c.run.attestBlindly(c.attests, part.StepID)
		m.Licence = c.licence
		s.Loop.Send(from.Name, m)
		return
	}
	s.node.Handle(from, message)
}

// Send implements loop.Loop.
func (s *shift) Send(to string, message any) {
	c := s.c
	if c.run.plan.messages {
		c.run.notef("%s -> %s %s", c.Name, to, describe(message))
	}
	if status, ok := message.(*wire.Status); ok {
		c.status = *status
	}
	m, attestation := message.(*wire.Attestation)
	switch {
	case !attestation:
		s.Loop.Send(to, message)
	case c.failing == mute:
	case c.failing == garbles:
		s.Loop.Send(to, &wire.Attestation{StepID: m.StepID, Licence: m.Licence})
	case c.failing == slowLink:
		s.After(c.lag, func() { s.Loop.Send(to, m) })
	default:
		c.run.saw("checkers-attestations")
		s.Loop.Send(to, m)
	}
}

// Go implements loop.Loop.
func (s *shift) Go(work, done func()) {
	if s.c.failing == slowJobs {
		s.After(s.c.lag, func() { s.Loop.Go(work, done) })
		return
	}
	s.Loop.Go(work, done)
}
