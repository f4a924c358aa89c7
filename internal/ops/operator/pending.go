package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// A change lies in pendingDir: its record, roster and network file, and its
// node folders under foldersDir.
const (
	pendingDir = "pending"
	recordFile = "change.json"
	foldersDir = "folders"
)

const (
	// PollEvery is the pause between the surveys of a wait.
	PollEvery = 250 * time.Millisecond
	// YieldTime lets a leaving node yield the lead while its peers still trust its key.
	YieldTime = 500 * time.Millisecond
	// exitPatience is how long a leaving node on this machine may take to stop.
	exitPatience = 15 * time.Second
	// readyPatience is how long a change waits for nodes that are running but not ready.
	readyPatience = 30 * time.Second
)

// Change is the record of one change.
type Change struct {
	Version int `json:"version"`
	// Request tells a command that is run again from a different one.
	Request string `json:"request"`
	// Joining are the nodes that get new folders, and Leaving the one that is replaced or removed.
	Joining []roster.Node `json:"joining"`
	Leaving *roster.Node  `json:"leaving,omitzero"`
	// Returning is a certifier that gets its name back from Leaving, with the folder that it had.
	Returning *roster.Node `json:"returning,omitzero"`
	// Lost are the replicas that a recovery replaces, in the order of Joining.
	Lost []roster.Node `json:"lost,omitzero"`
	// Replaced are the nodes of lost machines, in the order of Joining. Their shards live on.
	Replaced []roster.Node `json:"replaced,omitzero"`
	// Dropped are the replicas of splits that were called off.
	Dropped []roster.Node `json:"dropped,omitzero"`
	// Silent are the shards that had no leader when it began.
	Silent []uint16 `json:"silent,omitzero"`
	// Round is only read, from a record that was stored before there was a setup.ReachedFile.
	Round uint64 `json:"round,omitzero"`
}

// predecessor returns the node whose name the i-th joining one takes, or nil.
func (c *Change) predecessor(i int) *roster.Node {
	if gone := slices.Concat(c.Lost, c.Replaced); gone != nil {
		return &gone[i]
	}
	return c.Leaving
}

// ShutOut lists the nodes that lose their names, unless that is to a recovery.
func (c *Change) ShutOut() []roster.Node {
	if c.Leaving != nil {
		return []roster.Node{*c.Leaving}
	}
	return c.Replaced
}

// EvictRequest begins the request of a change by which a rotation takes a name from a stranger.
const EvictRequest = "evict "

// Evicts reports whether c is such a change.
func (c *Change) Evicts() bool { return strings.HasPrefix(c.Request, EvictRequest) }

// Begin plans and publishes a change, or returns the one that an earlier run began.
// Any change that was left half done is first carried through.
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
	return o.Resume(ctx)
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
		if err := o.ListAllGateways(o.Roster); err != nil {
			return nil, err
		}
		d := o.NewDraft(request)
		err = plan(d, survey)
		if err == nil && survey.sitting < proof.Quorum && d.Returning == nil { // one that returns may be the fifth
			err = fmt.Errorf("nodes take a roster only if five certifiers answer, and %d do: %w", survey.sitting, ErrTooFewReady)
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
func (o *Operator) CommitChecked(d *Draft, s *Survey) (err error) {
	d.survey = s
	if d.grounds, err = o.groundsOf(&d.Change, s); err != nil {
		return err
	}
	if err := o.Commit(d); err != nil {
		return err
	}
	o.planned = d
	return nil
}

// Commit signs the draft and makes it the pending change.
func (o *Operator) Commit(d *Draft) (err error) {
	if err := o.Roster.CheckSuccessor(d.Roster); err != nil {
		return err
	}
	if err := o.CheckSites(d); err != nil {
		return err
	}
	folder := d.Provisioner.Operator
	folder.Roster = d.Roster
	folder.SignedRoster, err = d.Roster.Sign(o.Network.ID, o.Signer)
	if err != nil {
		return err
	}
	if err := o.Forget(); err != nil {
		return err
	}
	scratch := o.Path(pendingDir + disk.TempSuffix)
	if err := sudo.MkdirAll(filepath.Join(scratch, foldersDir), 0o700, o.Root); err != nil {
		return err
	}
	for _, n := range d.Joining {
		if err := d.writeFolder(filepath.Join(scratch, foldersDir), n); err != nil {
			return err
		}
	}
	err = errors.Join(
		o.carryKeys(d, filepath.Join(scratch, foldersDir)),
		config.SyncDir(filepath.Join(scratch, foldersDir)),
		config.WriteFile(filepath.Join(scratch, config.RosterFile), folder.SignedRoster, 0o644),
		config.WriteFile(filepath.Join(scratch, config.NetworkFile), d.Network.Encode(), 0o644),
		config.WriteJSON(filepath.Join(scratch, recordFile), d.Change),
	)
	if err == nil && d.grounds != nil && d.needsGrounds() {
		err = config.WriteJSON(filepath.Join(scratch, groundsFile), d.grounds)
	}
	if err != nil {
		return err
	}
	CrashPoint("staged")
	return config.Rename(scratch, o.Path(pendingDir))
}

// Pending returns the record of the pending change, or nil if there is none.
func (o *Operator) Pending() (*Change, error) {
	c := new(Change)
	if err := config.ReadJSON(o.Path(filepath.Join(pendingDir, recordFile)), c); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return c, nil
}

// Forget removes the pending change.
func (o *Operator) Forget() error {
	o.planned = nil
	return o.Discard(pendingDir)
}

// Discard removes a folder within the operator's, in one step, and any scratch folder for it.
func (o *Operator) Discard(name string) error {
	scratch := o.Path(name + disk.TempSuffix)
	if err := sudo.RemoveAll(scratch); err != nil {
		return err
	}
	if err := config.Rename(o.Path(name), scratch); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return sudo.RemoveAll(scratch)
}

// Resume publishes the pending change and puts its folders in place. It returns
// nil if there is none.
//
// Publishing shuts nodes out, and their successors cannot start without folders. So these
// steps, each of which has a limit of its own, go on after wait has ended.
func (o *Operator) Resume(wait context.Context) (*Change, error) {
	ctx := context.WithoutCancel(wait)
	if err := o.checkKey(); err != nil {
		return nil, err
	}
	if err := o.DropUnpublishedRecovery(); err != nil {
		return nil, err
	}
	if err := o.DropOutdatedChange(ctx); err != nil {
		return nil, err
	}
	c, err := o.Pending()
	if c == nil {
		return nil, err
	}
	CrashPoint("committed")
	o.resumed = true
	if err := o.noteDisplaced(c.Leaving); err != nil {
		return nil, err
	}
	if err := o.AdoptPending(); err != nil {
		return nil, err
	}
	if err := o.noteUnreported(c); err != nil {
		return nil, err
	}
	CrashPoint("unshown")
	if err := o.claimVersion(ctx); err != nil {
		return nil, err
	}
	if c.Leaving != nil {
		if _, err := gossip.Call(ctx, o.transport, *c.Leaving, o.SignedRoster); err == nil {
			time.Sleep(YieldTime)
		}
	}
	o.Show(ctx, slices.Concat(c.Lost, c.Replaced, c.Dropped)) // one that runs on an empty disk stops when it sees its successor
	CrashPoint("adopted")
	survey, err := o.Survey(ctx)
	if errors.Is(err, ErrUnreachable) || err == nil && len(survey.Current) == 0 { // each stores the roster before it answers, which a busy disk can make late
		survey, err = o.Survey(ctx)
	}
	if err != nil {
		return nil, err
	}
	if len(survey.Current) == 0 {
		o.Say(fmt.Sprintf("showed roster version %d to the nodes, which take it once five certifiers answer", o.Roster.Version))
	} else {
		o.Say(fmt.Sprintf("published roster version %d to %d nodes, which pass it on", o.Roster.Version, len(survey.Current)))
		if err := o.notePublished(); err != nil {
			return nil, err
		}
	}
	CrashPoint("published")
	if c.Returning != nil {
		return c, o.bringBack(ctx, *c.Returning, *c.Leaving)
	}
	if c.Leaving != nil && len(c.Joining) == 0 {
		return c, o.retire(ctx, *c.Leaving)
	}
	for _, n := range c.Dropped {
		if err := o.retire(ctx, n); err != nil {
			return nil, err
		}
	}
	if err := o.awaitOldReplicas(wait, c, survey); err != nil {
		return nil, err
	}
	for i, n := range c.Joining {
		if err := o.install(ctx, n, c.predecessor(i), c.Replaced == nil); err != nil {
			return nil, err
		}
		CrashPoint("installed")
	}
	return c, nil
}

// Publish carries any pending change through, and surveys the network. One that only had to
// add nodes is then over, so that the same command, given later, makes a new one.
func (o *Operator) Publish(ctx context.Context) (*Survey, error) {
	if _, err := o.Resume(ctx); err != nil {
		return nil, err
	}
	if o.MayBeSuspended() { // by a recovery that was killed
		if err := o.LiftSuspension(ctx); err != nil {
			return nil, err
		}
	}
	s, err := o.Survey(ctx)
	if err == nil && len(s.Current) == 0 {
		err = ErrUntaken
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
		return c.Joining[0].Role != roster.Certifier || s.CaughtUp[c.Joining[0].Name]
	})
}

// pendingRoster returns the roster of the pending change. age is as in OpenAnyRoster.
func (o *Operator) pendingRoster() (next *roster.Roster, signed []byte, age int, err error) {
	signed, err = sudo.ReadFile(o.Path(filepath.Join(pendingDir, config.RosterFile)))
	if err == nil {
		next, age, err = o.OpenAnyRoster(signed)
	}
	return next, signed, age, err
}

// AdoptPending makes the pending change's roster the folder's, so that the next survey publishes it.
func (o *Operator) AdoptPending() error {
	next, signed, age, err := o.pendingRoster()
	if err != nil || age > 0 || next.Version <= o.Roster.Version { // a rotation has taken in one that is aged
		return err
	}
	network, err := config.LoadNetwork(o.Path(filepath.Join(pendingDir, config.NetworkFile)))
	if err != nil {
		return err
	}
	if err := o.listGateways(network, next); err != nil {
		return err
	}
	if err := o.noteOwn(next); err != nil {
		return err
	}
	o.signed = true
	return o.Adopt(next, signed)
}

// listGateways brings the network files into line with next.
func (o *Operator) listGateways(planned *proof.Network, next *roster.Roster) error {
	if reflect.DeepEqual(next.ServingGateways(), o.Roster.ServingGateways()) {
		return nil
	}
	return o.publishNetwork(o.withNewGateways(planned, next), next)
}

// Await surveys the network until it shows this command's change, then forgets the change.
func (o *Operator) Await(ctx context.Context, what string, shown func(*Survey) bool) error {
	for {
		switch survey, err := o.Survey(ctx); {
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
