package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/internal/sys/pidfile"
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
	pollEvery = 250 * time.Millisecond
	// yieldTime lets a leaving node yield the lead while its peers still trust its key.
	yieldTime = 500 * time.Millisecond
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
	// Silent are the shards that had no leader when it began.
	Silent []uint16 `json:"silent,omitzero"`
	// Round is only read, from a record that was stored before there was a setup.ReachedFile.
	Round uint64 `json:"round,omitzero"`
}

// draft is a change that is still being planned.
type draft struct {
	Change
	roster      *roster.Roster
	network     *proof.Network
	site        *setup.Site
	clientNames []string          // of a joining gateway
	data        map[string]string // folders that become joining nodes' data, by name
}

func (o *Operator) newDraft(request string) *draft {
	folder, network := *o.Folder, *o.Network
	folder.Network = &network
	return &draft{Change: Change{Version: config.Version, Request: request}, roster: o.Roster.Next(), network: &network, site: setup.NewSite(&folder)}
}

// writeFolder writes a joining node's folder under root.
func (d *draft) writeFolder(root string, n roster.Node) error {
	err := d.site.Write(root, n, d.clientNames)
	if err != nil || d.data[n.Name] == "" {
		return err
	}
	data := filepath.Join(root, d.site.Path(n), config.DataDir)
	return errors.Join(sudo.Remove(data), config.Rename(d.data[n.Name], data))
}

// FolderOf returns where n's folder is.
func (o *Operator) FolderOf(n roster.Node) string {
	return filepath.Join(o.root, setup.NewSite(o.Folder).Path(n))
}

// Spread reports whether the network was made for many machines.
func (o *Operator) Spread() bool { return setup.NewSite(o.Folder).Spread() }

// begin plans and publishes a change, or resumes it if it was begun before.
// Any other change that was left half done is first carried through.
func (o *Operator) begin(ctx context.Context, request string, plan func(*draft, *Survey) error) (*Change, error) {
	o.request = request
	pending, err := o.Resume(ctx)
	if err != nil || pending != nil && pending.Request == request {
		return pending, err
	}
	d, err := o.planWhenReady(ctx, request, plan)
	o.othersPending = pending != nil && err != nil
	if err != nil {
		return nil, err
	}
	if err := o.commit(d); err != nil {
		return nil, err
	}
	return o.Resume(ctx)
}

// errTooFewReady ends a plan's complaint that the change would stop rounds or endanger data.
var errTooFewReady = errors.New("bring them back first")

// planWhenReady gives running nodes a while to become ready, if the plan needs more that are.
// On a busy machine they lag for a moment, most of all just after another change.
func (o *Operator) planWhenReady(ctx context.Context, request string, plan func(*draft, *Survey) error) (*draft, error) {
	var complaint error
	for giveUp := time.Now().Add(readyPatience); ; time.Sleep(pollEvery) {
		survey, err := o.Survey(ctx)
		if ctx.Err() != nil && complaint != nil {
			return nil, complaint
		}
		if err != nil {
			return nil, err
		}
		if err := o.listAllGateways(o.Roster); err != nil {
			return nil, err
		}
		d := o.newDraft(request)
		err = plan(d, survey)
		if err == nil && survey.sitting < proof.Quorum && d.Returning == nil { // one that returns may be the fifth
			err = fmt.Errorf("nodes take a roster only if five certifiers answer, and %d do: %w", survey.sitting, errTooFewReady)
		}
		complaint = err
		catchingUp := slices.ContainsFunc(o.Roster.Servers(), func(n roster.Node) bool { return !survey.Ready[n.Name] && !survey.down[n.Name] })
		switch {
		case time.Now().After(giveUp):
			return d, err
		case errors.Is(err, errTooFewReady) && catchingUp:
			o.Waiting("waiting for the running nodes to be ready")
		case errors.Is(err, errUnarchived):
			o.Waiting("waiting for the archive to catch up")
		default:
			return d, err
		}
	}
}

// commit signs the draft and makes it the pending change.
func (o *Operator) commit(d *draft) (err error) {
	if err := o.Roster.CheckSuccessor(d.roster); err != nil {
		return err
	}
	folder := d.site.Operator
	folder.Roster = d.roster
	folder.SignedRoster, err = d.roster.Sign(o.Network.ID, o.key)
	if err != nil {
		return err
	}
	if err := o.forget(); err != nil {
		return err
	}
	scratch := o.Path(pendingDir + disk.TempSuffix)
	if err := sudo.MkdirAll(filepath.Join(scratch, foldersDir), 0o700, o.root); err != nil {
		return err
	}
	for _, n := range d.Joining {
		if err := d.writeFolder(filepath.Join(scratch, foldersDir), n); err != nil {
			return err
		}
	}
	err = errors.Join(
		config.SyncDir(filepath.Join(scratch, foldersDir)),
		config.WriteFile(filepath.Join(scratch, config.RosterFile), folder.SignedRoster, 0o644),
		config.WriteFile(filepath.Join(scratch, config.NetworkFile), d.network.Encode(), 0o644),
		config.WriteJSON(filepath.Join(scratch, recordFile), d.Change),
	)
	if err != nil {
		return err
	}
	crashPoint("staged")
	return config.Rename(scratch, o.Path(pendingDir))
}

// forget removes the pending change.
func (o *Operator) forget() error { return o.discard(pendingDir) }

// discard removes a folder within the operator's, in one step, and any scratch folder for it.
func (o *Operator) discard(name string) error {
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
	if err := o.dropUnpublishedRecovery(); err != nil {
		return nil, err
	}
	c := new(Change)
	if err := config.ReadJSON(o.Path(filepath.Join(pendingDir, recordFile)), c); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	crashPoint("committed")
	o.resumed = true
	if err := errors.Join(o.noteDisplaced(c.Leaving), o.noteSplit(c)); err != nil {
		return nil, err
	}
	if err := o.adoptPending(); err != nil {
		return nil, err
	}
	if c.Leaving != nil {
		if _, err := gossip.Call(ctx, o.transport, *c.Leaving, o.SignedRoster); err == nil {
			time.Sleep(yieldTime)
		}
	}
	o.show(ctx, c.Lost) // one that runs on an empty disk stops when it sees its successor
	crashPoint("adopted")
	survey, err := o.Survey(ctx)
	if errors.Is(err, errUnreachable) || err == nil && len(survey.Current) == 0 { // each stores the roster before it answers, which a busy disk can make late
		survey, err = o.Survey(ctx)
	}
	if err != nil {
		return nil, err
	}
	if len(survey.Current) == 0 {
		o.Say(fmt.Sprintf("showed roster version %d to the nodes, which take it once five certifiers answer", o.Roster.Version))
	} else {
		o.Say(fmt.Sprintf("published roster version %d to %d nodes, which pass it on", o.Roster.Version, len(survey.Current)))
	}
	crashPoint("published")
	if c.Returning != nil {
		return c, o.bringBack(ctx, *c.Returning, *c.Leaving)
	}
	if c.Leaving != nil && len(c.Joining) == 0 {
		return c, o.retire(ctx, *c.Leaving)
	}
	if err := o.awaitOldReplicas(wait, c, survey); err != nil {
		return nil, err
	}
	for i, n := range c.Joining {
		leaving := c.Leaving
		if c.Lost != nil {
			leaving = &c.Lost[i]
		}
		if err := o.install(ctx, n, leaving); err != nil {
			return nil, err
		}
		crashPoint("installed")
	}
	return c, nil
}

// Publish carries any pending change through, and surveys the network. One that only had to
// add nodes is then over, so that the same command, given later, makes a new one.
func (o *Operator) Publish(ctx context.Context) (*Survey, error) {
	c, err := o.Resume(ctx)
	if err != nil {
		return nil, err
	}
	if o.mayBeSuspended() { // by a recovery that was killed
		if err := o.liftSuspension(ctx); err != nil {
			return nil, err
		}
	}
	s, err := o.Survey(ctx)
	if err == nil && len(s.Current) == 0 {
		err = errUntaken
	}
	if err != nil || c == nil || len(c.Joining) == 0 {
		return s, err
	}
	if first := c.Joining[0]; c.Lost != nil || first.Role == roster.Certifier && !s.Ready[first.Name] {
		return s, nil // a recovery or a handover has steps left
	}
	return s, o.forget()
}

func (o *Operator) adoptPending() error {
	signed, err := os.ReadFile(o.Path(filepath.Join(pendingDir, config.RosterFile)))
	if err != nil {
		return err
	}
	next, age, err := o.OpenAnyRoster(signed)
	if err != nil || age > 0 || next.Version <= o.Roster.Version { // a rotation has taken in one that is aged
		return err
	}
	network, err := proof.LoadNetwork(o.Path(filepath.Join(pendingDir, config.NetworkFile)))
	if err != nil {
		return err
	}
	if len(network.Gateways) <= len(o.Network.Gateways) {
		network = o.Network // `gateway url` may have changed it since
	}
	if len(next.ServingGateways()) != len(o.Roster.ServingGateways()) {
		if err := o.publishNetwork(network, next); err != nil {
			return err
		}
	}
	if err := o.noteOwn(next); err != nil {
		return err
	}
	o.signed = true
	return o.adopt(next, signed)
}

func (o *Operator) stagedFolderOf(n roster.Node) string {
	return o.Path(filepath.Join(pendingDir, foldersDir, setup.NewSite(o.Folder).Path(n)))
}

// install moves a new node's folder into place, and the one that it replaces aside.
func (o *Operator) install(ctx context.Context, n roster.Node, leaving *roster.Node) error {
	staged := o.stagedFolderOf(n)
	if !config.Exists(staged) {
		return nil
	}
	if leaving != nil {
		if err := o.retire(ctx, *leaving); err != nil {
			return err
		}
	}
	if master := o.Path(config.TokensFile); n.Role == roster.Gateway && config.Exists(master) {
		if err := (&Tokens{Master: master, Copies: []string{filepath.Join(staged, config.TokensFile)}}).Publish(); err != nil {
			return err
		}
	}
	dir := o.FolderOf(n)
	if err := sudo.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return err
	}
	if public := filepath.Join(filepath.Dir(dir), config.NetworkFile); !config.Exists(public) {
		if err := config.WriteFile(public, setup.NewSite(o.Folder).Public().Encode(), 0o644); err != nil {
			return err
		}
	}
	if err := errors.Join(config.SyncDir(o.root), config.Rename(staged, dir)); err != nil {
		return err
	}
	if o.Spread() {
		o.Say(fmt.Sprintf("wrote %s: copy it to %s, and start it there with `keelstone node`", dir, setup.HostOf(n)))
	} else {
		o.Say(fmt.Sprintf("wrote %s, which `keelstone up` starts by itself (or use `keelstone node`)", dir))
	}
	return nil
}

// retire moves a replaced node's folder aside. Its process must be gone first,
// because it opens files by path and would write into its successor's folder.
func (o *Operator) retire(ctx context.Context, n roster.Node) error {
	dir := o.FolderOf(n)
	if !config.Exists(dir) {
		return nil
	}
	for deadline := time.Now().Add(exitPatience); pidfile.Held(config.PathIn(dir, config.PIDFile)); time.Sleep(pollEvery) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("the old %s is still running in %s: stop it, then run this command again", n.Name, dir)
		}
	}
	retired := o.retiredFolderOf(n)
	if err := sudo.MkdirAll(filepath.Dir(retired), 0o755); err != nil {
		return err
	}
	if err := moveFolder(dir, retired); err != nil {
		return err
	}
	o.Say("moved the old folder to " + retired)
	crashPoint("retired")
	return nil
}

// moveFolder first makes a read-only folder writable if it must, since a move rewrites its link to its parent.
func moveFolder(from, to string) error {
	err := config.Rename(from, to)
	if !errors.Is(err, fs.ErrPermission) || os.Geteuid() == 0 { // root needs no permission, and must follow no link
		return err
	}
	info, statErr := os.Lstat(from)
	if statErr != nil || !info.IsDir() || os.Chmod(from, info.Mode()|0o200) != nil {
		return err
	}
	return config.Rename(from, to)
}

func (o *Operator) retiredFolderOf(n roster.Node) string {
	return filepath.Join(o.root, setup.RetiredDir, fmt.Sprintf("%s-%x", n.Name, n.Key[:4]))
}

// await surveys the network until it shows the change, then forgets the change.
func (o *Operator) await(ctx context.Context, what string, shown func(*Survey) bool) error {
	for {
		switch survey, err := o.Survey(ctx); {
		case ctx.Err() != nil:
			return fmt.Errorf("stopped waiting for %s", what)
		case errors.Is(err, errUnreachable):
		case err != nil:
			return err
		case shown(survey):
			crashPoint("shown")
			if o.othersPending {
				return nil
			}
			return o.forget()
		}
		o.Waiting("waiting for " + what)
		time.Sleep(pollEvery)
	}
}

// crashPoint ends a binary that has fault controls, if the environment names
// this step. A command has no admin port through which to set a fault.
func crashPoint(step string) {
	if fault.Enabled && os.Getenv("KEELSTONE_CRASH_AT") == step {
		os.Exit(137)
	}
}
