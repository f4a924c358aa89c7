package operator

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// command is what one run of a command was asked, and has done so far.
type command struct {
	// Request is this command's, as in Change, so that Await and Progress know its change.
	Request  string
	Rotating bool
	// AllowFragile accepts a change after which the loss of one site stops something.
	AllowFragile bool

	// readBack has the round up to which it has read each shard that is down from the archive.
	readBack   map[uint16]uint64
	lastSurvey *Survey
	// current is the receipt of its change, which an earlier run may have written. unsent says that no seat has been asked for that.
	current *receipt
	unsent  bool
	// These say whether it has published a roster, and has taken one that this folder did not ask for.
	signed, sawForeign bool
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

// Progress reads that from the receipt, the roster and the folders.
// So it is right wherever the command has stopped, and no step has to report for itself.
func (o *Operator) Progress() (p Progress) {
	if o.Rotating && config.Exists(o.Path(RotationDir)) {
		p = Progress{o.rotationProgress(), true}
	}
	if o.MayBeSuspended() && o.Request != "" {
		p.Done = append(p.Done, "a recovery may have had the certifiers suspend its shards, until the next roster")
	}
	if o.current != nil {
		p.Done, p.Resumable = append(p.Done, o.stepsOf(o.current)...), true
	} else if o.signed {
		p.Done = append(p.Done, o.rosterProgress(o.Roster.SignedVersion()))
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
	done = append(done, o.rosterProgress(o.Roster.SignedVersion()))
	if own, err := o.Own(); err == nil {
		for _, n := range StrangersIn(o.Roster.Aggregators(), own) {
			done = append(done, n.Name+" is still listed as another copy of the keys left it")
		}
	}
	return done
}

func (o *Operator) rosterProgress(version uint64) string {
	switch s := o.lastSurvey; {
	case version > o.Roster.Version:
		return fmt.Sprintf("roster version %d is signed, and takes effect if five certifiers agree to it", version)
	case s == nil || s.roster.Version < version:
		return fmt.Sprintf("roster version %d is signed, and nodes may have taken it", version)
	default:
		return fmt.Sprintf("roster version %d is signed, and %d of %d nodes have taken it", version, len(s.Current), len(s.roster.Servers()))
	}
}

func (o *Operator) stepsOf(r *receipt) []string {
	var done []string
	awaited := slices.DeleteFunc(slices.Clone(r.Awaited), func(a awaitedSeat) bool { return a.isIn(o.Roster) })
	switch {
	case len(r.Awaited) < len(r.newcomers()) || len(r.Awaited) == 0:
		done = append(done, o.rosterProgress(r.RosterVersion))
	case len(awaited) == 0:
		done = append(done, o.rosterProgress(o.Roster.Version))
	}
	for _, a := range awaited {
		done = append(done, fmt.Sprintf("roster version %d is signed, and gives %s to the key %x at %s once five other certifiers approve",
			max(r.RosterVersion, o.Roster.Version)+1, a.Node.Name, []byte(a.Node.Key), a.Node.Address))
	}
	if shard := r.SplitsOff(); shard != 0 {
		done = append(done, fmt.Sprintf("it splits off shard %d, which cannot be undone once a round names it", shard))
	}
	if place, sets := strings.CutPrefix(r.Request, ArchiveRequest); sets && place == "" {
		done = append(done, "it stops the archive")
	} else if sets {
		done = append(done, "it sets the archive to "+place)
	}
	for _, n := range r.leavers() {
		line := fmt.Sprintf("it shuts out the %s at %s", n.Name, n.Address)
		if _, departs := o.Roster.DepartureOf(n.Name); departs && lists(o.Roster, n) {
			line += " once a learner has all that it holds, which needs no command to be running"
		}
		done = append(done, line)
	}
	if n := r.Returning; n != nil {
		done = append(done, fmt.Sprintf("it gives %s back to the key %x, at %s", n.Name, []byte(n.Key), n.Address))
	}
	for _, n := range r.Joining {
		done = append(done, o.newcomerProgress(n))
	}
	return done
}

func (o *Operator) newcomerProgress(n roster.Node) string {
	name := n.Name
	if n.Role == roster.Learner {
		name = n.Place()
	}
	switch {
	case o.IsStaged(n):
		return fmt.Sprintf("it lists a new %s, whose folder is not written yet", name)
	case o.lastSurvey != nil && o.lastSurvey.runs(n) && o.lastSurvey.roster.Version == o.Roster.Version:
		return fmt.Sprintf("the new %s runs", name)
	case n.On != "":
		return fmt.Sprintf("the new %s is for %s to start, and has not been seen to run", name, n.On)
	case o.Spread():
		return fmt.Sprintf("the new %s has the folder %s, and has not been seen to run: copy it to %s, and start it there", name, o.FolderOf(n), setup.HostOf(n))
	}
	return fmt.Sprintf("the new %s has the folder %s, and has not been seen to run", name, o.FolderOf(n))
}
