package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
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

// Begin plans and publishes a change, or returns the one that an earlier run began.
// Any change that was left half done is first carried through or called off.
func (o *Operator) Begin(ctx context.Context, request string, plan func(*Draft, *Survey) error) (*Change, error) {
	o.Request = request
	pending, err := o.Resume(ctx)
	if err != nil {
		return nil, err
	}
	if earlier, err := o.repeats(ctx); earlier != nil || err != nil {
		return earlier, err
	}
	if pending != nil && pending.Request == request && len(pending.Joining) > 0 { // it is over, so Progress must not take it for this one
		if err := o.Forget(); err != nil {
			return nil, err
		}
	}
	d, err := o.planWhenReady(ctx, request, plan)
	if err != nil {
		return nil, err
	}
	if err := o.CommitChecked(d, d.survey); err != nil {
		return nil, err
	}
	return o.Enact(ctx)
}

// ErrTooFewReady ends a plan's complaint that the change would stop rounds or endanger data.
var ErrTooFewReady = errors.New("bring them back first")

// planWhenReady gives running nodes a while to become ready, if the plan needs more that are.
// On a busy machine they lag for a moment, most of all just after another change.
func (o *Operator) planWhenReady(ctx context.Context, request string, plan func(*Draft, *Survey) error) (*Draft, error) {
	var complaint error
	for giveUp := time.Now().Add(readyPatience); ; time.Sleep(PollEvery) {
		survey, err := o.Survey(ctx)
		if ctx.Err() != nil && complaint != nil {
			return nil, complaint
		}
		if err != nil {
			return nil, err
		}
		if err := errors.Join(o.ListAllGateways(o.Roster), o.placeSeats(ctx, false)); err != nil {
			return nil, err
		}
		d := o.NewDraft(request)
		err = plan(d, survey)
		if err == nil {
			err = o.checkVoters(ctx, survey)
		}
		d.survey, complaint = survey, err
		switch {
		case time.Now().After(giveUp):
			return d, err
		case errors.Is(err, ErrTooFewReady) && !survey.ReadyOrDown(o.Roster.Servers()):
			o.Waiting("waiting for the running nodes to be ready")
		case errors.Is(err, ErrUnarchived):
			o.Waiting("waiting for the archive to catch up")
		default:
			return d, err
		}
	}
}

// CommitChecked is Commit for a change that a survey has allowed. A later command checks it again before it publishes it.
func (o *Operator) CommitChecked(d *Draft, s *Survey) error {
	d.survey = s
	return o.Commit(d)
}

// Commit signs the draft and makes it the pending change. The certifiers that need approval are left out of its roster.
func (o *Operator) Commit(d *Draft) error {
	if err := errors.Join(o.checkNext(d.Roster), o.CheckSites(d)); err != nil {
		return err
	}
	d.Awaited = needingApproval(o.Roster, d.Roster, o.Committee())
	next := d.Roster.Next()
	next.Version = d.Roster.Version
	for _, a := range d.Awaited {
		next.Put(a.Replaces)
	}
	bringsIn := len(d.Joining) > 0 || d.Returning != nil && d.awaits(*d.Returning)
	if bringsIn && next.SaysSameAs(o.Roster) {
		return o.keepPending(d, nil)
	}
	signed, err := next.Sign(o.Network.ID, o.Signer)
	if err != nil {
		return err
	}
	return o.keepPending(d, signed)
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
	request, err := h.requestFor(signed)
	if err == nil {
		_, err = h.View.Next(h.Network.ID, request)
	}
	return err
}

// Enact publishes the change that this command has just committed, and puts its folders in place.
func (o *Operator) Enact(ctx context.Context) (*Change, error) {
	c, err := o.Pending()
	if c == nil {
		return nil, err
	}
	if err := o.send(ctx, c); err != nil {
		return nil, err
	}
	if !c.isIn(o.View) {
		return nil, errors.Join(ErrOvertaken, o.Forget())
	}
	return c, o.carryOut(ctx, c)
}

// Resume finishes the change that an earlier command left pending. It returns nil if there is none, or if that is called off.
func (o *Operator) Resume(ctx context.Context) (*Change, error) {
	if err := o.checkKey(); err != nil {
		return nil, err
	}
	c, err := o.settlePending(ctx)
	if c == nil || err != nil {
		return nil, err
	}
	return c, o.carryOut(ctx, c)
}

// send returns once the seats have chosen the pending change's roster, or another in its place.
func (o *Operator) send(ctx context.Context, c *Change) error {
	CrashPoint("committed")
	o.resumed = true
	if err := o.noteSent(); err != nil {
		return err
	}
	CrashPoint("unshown")
	if c.roster == nil {
		return nil
	}
	// Once the seats have shut a replica out it can no longer yield the lead, and its shard must wait for an election.
	if leaving := cmp.Or(c.Evicted, c.Leaving); leaving != nil && leaving.Role == roster.Aggregator {
		request, err := o.requestFor(c.signed)
		if err != nil {
			return err
		}
		yielding, cancel := context.WithTimeout(ctx, yieldPatience)
		o.petition(yielding, *leaving, request)
		cancel()
	}
	err := o.PublishRoster(ctx, c.roster, c.signed)
	o.signed = o.signed || c.isIn(o.View)
	return err
}

// carryOut takes the steps that follow once a change's entry counts.
//
// That entry has shut nodes out, and their successors cannot start without folders. So these
// steps, each of which has a limit of its own, go on after wait has ended.
func (o *Operator) carryOut(wait context.Context, c *Change) error {
	ctx := context.WithoutCancel(wait)
	o.resumed = true
	if err := errors.Join(o.noteDisplaced(c.Leaving), o.noteAwaited(c), o.noteUnreported(c)); err != nil {
		return err
	}
	o.Show(ctx, slices.Concat(c.ShutOut(), c.Lost, c.Dropped)) // one that runs on an empty disk stops when it sees its successor
	CrashPoint("adopted")
	survey, err := o.Survey(ctx)
	if errors.Is(err, ErrUnreachable) { // each stores the roster before it answers, which a busy disk can make late
		survey, err = o.Survey(ctx)
	}
	if err != nil {
		return err
	}
	if c.roster != nil {
		o.Say(fmt.Sprintf("published roster version %d to %d nodes, which pass it on", o.Roster.Version, len(survey.Current)))
	}
	CrashPoint("published")
	if err := o.awaitOldReplicas(wait, c, survey); err != nil {
		return err
	}
	if err := o.swapFolders(ctx, c); err != nil {
		return err
	}
	return o.tendSeats(ctx)
}

// Publish carries any pending change through, and surveys the network. One that only had to
// add nodes is then over, so that the same command, given later, makes a new one.
func (o *Operator) Publish(ctx context.Context) (*Survey, error) {
	ctx, cancel := context.WithTimeout(ctx, 4*readyPatience) // it is also a check, so it ends though the seats cannot decide
	defer cancel()
	if _, err := o.Resume(ctx); err != nil {
		return nil, err
	}
	if o.MayBeSuspended() { // by a recovery that was killed
		if err := o.LiftSuspension(ctx); err != nil {
			return nil, err
		}
	}
	s, err := o.Survey(ctx)
	if err == nil {
		err = o.tendSeats(ctx)
	}
	if err == nil {
		_, err = o.noteFinished(s)
	}
	if err != nil {
		return s, err
	}
	return s, o.ForgetWhere(func(c *Change) bool {
		// A recovery or a handover has steps left. A second replacement or split would do harm.
		if len(c.Joining) == 0 || c.Lost != nil || c.Replaced != nil || c.SplitsOff() != 0 {
			return false
		}
		n := c.Joining[0]
		return n.Role != roster.Certifier || lists(o.Roster, n) && s.CaughtUp[n.Name]
	})
}

// Await surveys the network until it shows this command's change, then forgets the change.
func (o *Operator) Await(ctx context.Context, what string, shown func(*Survey) bool) error {
	for {
		survey, err := o.Survey(ctx)
		if err == nil {
			err = o.tendSeats(context.WithoutCancel(ctx))
		}
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("stopped waiting for %s", what)
		case errors.Is(err, ErrUnreachable):
		case err != nil:
			return err
		case shown(survey):
			CrashPoint("shown")
			return o.ForgetOwn()
		}
		o.Waiting("waiting for " + what)
		time.Sleep(PollEvery)
	}
}

// CrashPoint ends a binary that has fault controls, if the environment names
// this step. A command has no admin port through which to set a fault.
// A test whose commands are goroutines replaces it.
var CrashPoint = func(step string) {
	if fault.Enabled && os.Getenv("KEELSTONE_CRASH_AT") == step {
		os.Exit(137)
	}
}
