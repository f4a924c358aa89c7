package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/fault"
)

const (
	// PollEvery is the pause between the surveys of a wait.
	PollEvery = 250 * time.Millisecond
	// yieldPatience is how long a leaving replica may take to yield the lead.
	yieldPatience = 2 * time.Second
	// readyPatience is how long a change waits for nodes that are running but not ready.
	readyPatience = 30 * time.Second
)

// Begin plans a change and has the seats grant it, or returns the one that they granted to an earlier run.
// plan may be called again, on a new draft.
func (o *Operator) Begin(ctx context.Context, request string, plan func(*Draft, *Survey) error) (*Change, error) {
	o.Ask(request)
	for {
		s, err := o.Settle(ctx)
		if err != nil {
			return nil, err
		}
		if earlier, err := o.repeats(s); earlier != nil || err != nil {
			return earlier, err
		}
		d, err := o.planWhenReady(ctx, s, plan)
		if err == nil {
			err = o.Commit(d)
		}
		if err != nil {
			return nil, err
		}
		// The seats' own steps, or an earlier run's request, are no reason to give up.
		o.sawForeign = false
		if err = o.Enact(ctx, d); !errors.Is(err, ErrOvertaken) || o.sawForeign {
			return &d.Change, err
		}
		if ctx.Err() != nil {
			return &d.Change, o.stopOvertaken(ctx)
		}
	}
}

// stopOvertaken ends a command that has no time to plan again. If an earlier run's request overtook it, the
// change is made after all, so it is reported, and its nodes get their folders.
func (o *Operator) stopOvertaken(ctx context.Context) error {
	if o.Ask(o.Request); o.Unreported() == nil {
		return ErrOvertaken
	}
	s, err := o.Survey(context.WithoutCancel(ctx))
	if err == nil {
		err = o.tidy(ctx, s)
	}
	return cmp.Or(err, errors.New("stopped waiting for the change that an earlier run had asked for"))
}

// Ask says what this command is for, as in Change.Request.
func (o *Operator) Ask(request string) { o.Request, o.current = request, o.receipts.last(request) }

// Unreported returns the change that the seats granted to an earlier run of this command, which did not report its end, or nil.
// Only a change that names no new node need ask, as Begin knows the others again.
func (o *Operator) Unreported() *Change {
	if o.current == nil || !o.current.granted() {
		return nil
	}
	return &o.current.Change
}

// ErrTooFewReady ends a plan's complaint that the change would stop rounds or endanger data.
var ErrTooFewReady = errors.New("bring them back first")

// planWhenReady gives running nodes a while to become ready, if the plan needs more that are.
// On a busy machine they lag for a moment, most of all just after another change.
func (o *Operator) planWhenReady(ctx context.Context, s *Survey, plan func(*Draft, *Survey) error) (*Draft, error) {
	for giveUp := time.Now().Add(readyPatience); ; {
		if err := o.ListAllGateways(o.Roster); err != nil {
			return nil, err
		}
		d := o.NewDraft(ctx, o.Request)
		complaint := plan(d, s)
		if complaint == nil {
			complaint = o.checkVoters(ctx, s)
		}
		switch {
		case time.Now().After(giveUp):
			return d, complaint
		case errors.Is(complaint, ErrTooFewReady) && !s.ReadyOrDown(o.Roster.Servers()):
			o.Waiting("waiting for the running nodes to be ready")
		case errors.Is(complaint, ErrUnarchived):
			o.Waiting("waiting for the archive to catch up")
		default:
			return d, complaint
		}
		time.Sleep(PollEvery)
		var err error
		if s, err = o.Settle(ctx); ctx.Err() != nil {
			return nil, complaint
		} else if err != nil {
			return nil, err
		}
	}
}

// Commit checks and signs a draft, and stores its new folders and its receipt. No seat hears of it until Enact, and only this
// run can call that: a later one plans afresh, on what it finds then. The certifiers that need approval are left out of its roster.
func (o *Operator) Commit(d *Draft) (err error) {
	d.Roster.StrikeOut(o.Roster)
	if err := errors.Join(o.checkNext(d.Roster), o.CheckSites(d), o.Abandon()); err != nil {
		return err
	}
	next := d.Roster.Next()
	next.Version, next.Desired.Reserved = d.Roster.Version, nil
	for _, a := range needingApproval(o.Roster, d.Roster, o.Committee()) {
		if next.Put(a.Replaces); has(d.newcomers(), a.Node) {
			d.Awaited = append(d.Awaited, a)
		}
		if a.Node.On != "" {
			next.Desired.Reserved = append(next.Desired.Reserved, a.Node.Address)
		}
	}
	r := receipt{Change: d.Change, RosterVersion: o.Roster.Version, Asked: &asked{Gateways: d.Network.Gateways}}
	if len(d.Awaited) == 0 || !next.SaysSameAs(o.Roster) {
		if d.signed, err = next.Sign(o.Network.ID, o.Signer); err != nil {
			return err
		}
		r.RosterVersion, r.Asked.Roster, r.Asked.Hash = next.Version, next, roster.HashOf(d.signed)
	}
	if err := o.stage(d); err != nil {
		return err
	}
	CrashPoint("staged")
	stays := func(old receipt) bool {
		return !old.granted() || old.Request != r.Request && (len(old.newcomersIn(o.Wanted())) > 0 || old.leavesToSeats())
	}
	if err := o.receipts.store(append(o.receipts.such(stays), r)); err != nil {
		return err
	}
	o.current, o.unsent = &r, true
	return nil
}

// Abandon forgets the draft that this run has committed, unless it has gone on to Enact.
func (o *Operator) Abandon() error {
	if !o.unsent {
		return nil
	}
	mine := o.current.Asked
	o.current, o.unsent = nil, false
	if err := o.receipts.remove(func(r receipt) bool { return r.Asked == mine }); err != nil {
		return err
	}
	return o.clearStage()
}

// checkNext reports why no seat would take a roster, whatever its operator approves.
func (h *Home) checkNext(next *roster.Roster) error {
	if h.View.Height() == 0 {
		return h.Roster.CheckSuccessor(next)
	}
	signed, err := next.Sign(h.Network.ID, h.Signer)
	if err != nil {
		return err
	}
	request, err := h.requestFor(signed, false)
	if err == nil {
		_, err = h.View.Next(h.Network.ID, request)
	}
	return err
}

// Enact has the seats grant the draft that this run has just committed, and brings the folders into line.
func (o *Operator) Enact(ctx context.Context, d *Draft) error {
	CrashPoint("committed")
	o.unsent = false
	CrashPoint("unshown")
	r := *o.current
	if d.signed == nil {
		if err := o.take(o.View, Sighting{}); err != nil {
			return err
		}
	} else if err := o.send(ctx, d, r.Asked.Roster); err != nil {
		return err
	}
	if !r.isIn(o.View) {
		o.current = nil
		return ErrOvertaken
	}
	o.signed = o.signed || d.signed != nil
	// The entry has shut nodes out, and their successors cannot start without folders. So these steps,
	// each of which has a limit of its own, go on though the command has been told to stop.
	calm := context.WithoutCancel(ctx)
	o.Show(calm, slices.DeleteFunc(r.leavers(), func(n roster.Node) bool { return lists(o.Roster, n) })) // one on an empty disk then stops
	CrashPoint("adopted")
	s, err := o.Survey(calm)
	if errors.Is(err, ErrUnreachable) { // each stores the roster before it answers, which a busy disk can make late
		s, err = o.Survey(calm)
	}
	if err != nil {
		return err
	}
	if d.signed != nil {
		o.Say(fmt.Sprintf("published roster version %d to %d nodes, which pass it on", r.RosterVersion, len(s.Current)))
	}
	CrashPoint("published")
	return o.tidy(ctx, s)
}

// send returns once the seats have chosen a draft's roster, or another in its place.
func (o *Operator) send(ctx context.Context, d *Draft, next *roster.Roster) error {
	// Once the seats have shut a replica out it can no longer yield the lead, and its shard must wait for an election.
	if leaving := cmp.Or(d.Evicted, d.Leaving); leaving != nil && leaving.Role == roster.Aggregator && !lists(next, *leaving) {
		request, err := o.requestFor(d.signed, false)
		if err != nil {
			return err
		}
		yielding, cancel := context.WithTimeout(ctx, yieldPatience)
		o.petition(yielding, *leaving, request)
		cancel()
	}
	return o.PublishRoster(ctx, next, d.signed)
}

// Settle surveys the network, and brings the folders here into line with the roster that counts. That is all that an interrupted command can have left undone.
func (o *Operator) Settle(ctx context.Context) (*Survey, error) {
	s, err := o.Survey(ctx)
	if err == nil && o.View.Height() == 0 {
		s, err = o.settleEarlier(ctx, s)
	}
	if err == nil {
		err = o.take(o.View, s.Sighting)
	}
	if err != nil {
		return nil, err
	}
	if r := o.receipts.last(o.Request); r != nil && r.granted() || o.Rotating && len(o.Granted()) > 0 {
		CrashPoint("published")
	}
	return s, o.tidy(ctx, s)
}

// Republish has the seats choose the roster again, under the next version. That ends whatever lasts only until the next.
func (o *Operator) Republish(ctx context.Context, request string) error {
	d := o.NewDraft(ctx, request)
	if err := o.Commit(d); err != nil {
		return err
	}
	if err := o.Enact(ctx, d); err != nil && !errors.Is(err, ErrOvertaken) {
		return err
	}
	o.current = nil
	return o.ForgetWhere(func(c *Change) bool { return c.Request == request })
}

// Withdraw has the seats decide any undecided request that begins with prefix. One that a seat may hold
// cannot be taken back. So a roster that changes nothing is raced against it, and they choose one of the two.
func (o *Operator) Withdraw(ctx context.Context, prefix string) error {
	undecided := func(r receipt) bool { return !r.granted() && strings.HasPrefix(r.Request, prefix) }
	if !slices.ContainsFunc(o.receipts.list, undecided) {
		return nil
	}
	if _, err := o.Settle(ctx); err != nil || !slices.ContainsFunc(o.receipts.list, undecided) {
		return err
	}
	return o.Republish(ctx, "withdraw a request")
}

// Publish leaves nothing undecided, and surveys the network. A change that only had to
// add nodes is then over, so that the same command, given later, makes a new one.
func (o *Operator) Publish(ctx context.Context) (*Survey, error) {
	ctx, cancel := context.WithTimeout(ctx, 4*readyPatience) // it is also a check, so it ends though the seats cannot decide
	defer cancel()
	err := o.Withdraw(ctx, "")
	if err == nil && o.MayBeSuspended() { // by a recovery that was killed
		err = o.LiftSuspension(ctx)
	}
	if err != nil {
		return nil, err
	}
	s, err := o.Settle(ctx)
	if err == nil {
		err = o.noteFinished(s)
	}
	if err != nil {
		return s, err
	}
	return s, o.ForgetWhere(func(c *Change) bool {
		// A recovery or a handover has steps left. A second replacement or split would do harm.
		if len(c.Joining) == 0 || c.Lost != nil || c.Replaced != nil || c.SplitsOff() != 0 {
			return c.leavesToSeats()
		}
		n := c.Joining[0]
		return n.Role != roster.Certifier || lists(o.Roster, n) && s.CaughtUp[n.Name]
	})
}

// Await surveys the network until it shows this command's change, then forgets the change.
func (o *Operator) Await(ctx context.Context, what string, shown func(*Survey) bool) error {
	return o.Follow(ctx, what, func(s *Survey) (string, error) {
		if shown(s) {
			return "", nil
		}
		return what, nil
	})
}

// Follow is Await for a change of several steps. awaited says what it now waits for, which in the end is nothing.
func (o *Operator) Follow(ctx context.Context, what string, awaited func(*Survey) (string, error)) error {
	for ; ; time.Sleep(PollEvery) {
		s, err := o.Survey(ctx)
		if err == nil {
			err = o.tidy(ctx, s)
		}
		if err == nil && ctx.Err() == nil {
			what, err = awaited(s)
		}
		switch {
		case what == "" && err == nil:
			CrashPoint("shown")
			return o.ForgetOwn()
		case ctx.Err() != nil:
			return fmt.Errorf("stopped waiting for %s", what)
		case err != nil && !errors.Is(err, ErrUnreachable):
			return err
		}
		o.Waiting("waiting for " + what)
	}
}

// ForgetOwn drops the receipt of this command's change.
func (o *Operator) ForgetOwn() error {
	o.current = nil
	return o.ForgetWhere(func(c *Change) bool { return c.Request == o.Request })
}

// CrashPoint ends a binary that has fault controls, if the environment names
// this step. A command has no admin port through which to set a fault.
// A test whose commands are goroutines replaces it.
var CrashPoint = func(step string) {
	if fault.Enabled && os.Getenv("KEELSTONE_CRASH_AT") == step {
		os.Exit(137)
	}
}
