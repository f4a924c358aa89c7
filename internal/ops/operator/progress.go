package operator

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// command is what one run of a command was asked, and has done so far.
type command struct {
	// Request is this command's, as in Change, so that Await and Progress know its change. To Progress, a rotation owns any.
	Request  string
	Rotating bool
	// AllowFragile accepts a change after which the loss of one site stops something.
	AllowFragile bool

	// readBack has the round up to which it has read each shard that is down from the archive.
	readBack   map[uint16]uint64
	lastSurvey *Survey
	// repeated is the change that an earlier run of this command began, if any.
	repeated *Change
	// These say whether it has published a roster, and has carried a pending change on.
	signed, resumed bool
}

// Progress is how far a change had come when its command failed.
type Progress struct {
	// Done says what has been done, by this run or an earlier one. It is empty if nothing has.
	Done []string
	// Resumable says that the change is under way, and that the same command carries it on.
	Resumable bool
}

// ChoiceError ends a command that cannot go on until it is given a flag, which the message names.
type ChoiceError string

func (e ChoiceError) Error() string { return string(e) }

// Progress reads that from the operator's folder, which records each step before it is taken.
// So it is right wherever the command has stopped, and no step has to report for itself.
func (o *Operator) Progress() (p Progress) {
	if o.Rotating && config.Exists(o.Path(RotationDir)) {
		p = Progress{o.rotationProgress(), true}
	}
	if o.MayBeSuspended() && o.Request != "" {
		p.Done = append(p.Done, "a recovery may have had the certifiers suspend its shards, until the next roster")
	}
	switch c, _ := o.Pending(); {
	case c != nil && (c.Request == o.Request || o.Rotating):
		p.Done, p.Resumable = append(p.Done, o.changeProgress(c)...), true
	case o.repeated != nil:
		p.Done, p.Resumable = append(p.Done, o.stepsOf(o.repeated, o.Roster)...), true
	case c != nil && o.resumed:
		for _, step := range o.changeProgress(c) {
			p.Done = append(p.Done, "for an earlier change, "+step)
		}
	case o.signed:
		p.Done = append(p.Done, o.rosterProgress(o.Roster))
	}
	return p
}

func (o *Operator) rotationProgress() []string {
	if config.Exists(o.Path(filepath.Join(RotationDir, config.TrustFile))) {
		return []string{"new keys are made, and no node has them yet"}
	}
	done := []string{fmt.Sprintf("the operator's key is now %s, and a node that has been given %s obeys no other", o.OperatorKey, o.Path(config.TrustFile))}
	if o.AwaitsRoster() {
		return append(done, "no roster is signed with it yet, so no other change can be made")
	}
	done = append(done, o.rosterProgress(o.Roster))
	if own, err := o.Own(); err == nil {
		for _, n := range StrangersIn(o.Roster.Aggregators(), own) {
			done = append(done, n.Name+" is still listed as another copy of the keys left it")
		}
	}
	return done
}

func (o *Operator) rosterProgress(r *roster.Roster) string {
	if r.Version > o.Roster.Version {
		return fmt.Sprintf("roster version %d is signed, and takes effect if five certifiers agree to it", r.Version)
	}
	if o.lastSurvey == nil || o.lastSurvey.roster.Version != r.Version {
		return fmt.Sprintf("roster version %d is signed, and nodes may have taken it", r.Version)
	}
	return fmt.Sprintf("roster version %d is signed, and %d of %d nodes have taken it", r.Version, len(o.lastSurvey.Current), len(r.Servers()))
}

func (o *Operator) changeProgress(c *Change) []string {
	return o.stepsOf(c, cmp.Or(c.roster, o.Roster))
}

// stepsOf describes a change that the roster next has made.
func (o *Operator) stepsOf(c *Change, next *roster.Roster) []string {
	var done []string
	awaited := slices.DeleteFunc(slices.Clone(c.Awaited), func(a awaitedSeat) bool { return a.isIn(o.Roster) })
	if c.roster != nil || len(awaited) == 0 {
		done = append(done, o.rosterProgress(next))
	}
	for _, a := range awaited {
		done = append(done, fmt.Sprintf("roster version %d is signed, and gives %s to the key %x at %s once five other certifiers approve",
			next.Version+1, a.Node.Name, []byte(a.Node.Key), a.Node.Address))
	}
	if shard := c.SplitsOff(); shard != 0 {
		done = append(done, fmt.Sprintf("it splits off shard %d, which cannot be undone once a round names it", shard))
	}
	if c.setsArchive() && next.Archive == "" {
		done = append(done, "it stops the archive")
	} else if c.setsArchive() {
		done = append(done, "it sets the archive to "+next.Archive)
	}
	leaving := slices.Concat(c.Lost, c.Replaced, c.Dropped)
	if c.Leaving != nil {
		leaving = append(leaving, *c.Leaving)
	}
	for _, n := range leaving {
		done = append(done, fmt.Sprintf("it shuts out the %s at %s", n.Name, n.Address))
	}
	if n := c.Returning; n != nil {
		done = append(done, fmt.Sprintf("it gives %s back to the key %x, at %s", n.Name, []byte(n.Key), n.Address))
	}
	for _, n := range c.Joining {
		done = append(done, o.newcomerProgress(n))
	}
	return done
}

func (o *Operator) newcomerProgress(n roster.Node) string {
	switch {
	case o.IsStaged(n) || config.Exists(o.awaitedFolderOf(n)):
		return fmt.Sprintf("it lists a new %s, whose folder is not written yet", n.Name)
	case o.lastSurvey != nil && o.lastSurvey.runs(n) && o.lastSurvey.roster.Version == o.Roster.Version:
		return fmt.Sprintf("the new %s runs", n.Name)
	case o.Spread():
		return fmt.Sprintf("the new %s has the folder %s, and has not been seen to run: copy it to %s, and start it there", n.Name, o.FolderOf(n), setup.HostOf(n))
	}
	return fmt.Sprintf("the new %s has the folder %s, and has not been seen to run", n.Name, o.FolderOf(n))
}
