package operator

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// ErrOvertaken means that another copy of the folder has used the version that a change was signed under.
var ErrOvertaken = errors.New("another copy of the operator's folder made a change at the same moment, so this one is called off")

// claimVersion settles a race between two copies of the folder, before a node retires on either's roster. Each shows
// its own to the first certifier alone, which takes only one of a version. The other copy takes its change back.
func (o *Operator) claimVersion(ctx context.Context) error {
	d := o.planned
	if d == nil {
		return nil
	}
	leaves := func(n roster.Node) bool {
		return slices.ContainsFunc(d.ShutOut(), func(gone roster.Node) bool { return gone.Name == n.Name })
	}
	for _, n := range o.Roster.Certifiers() {
		if !d.survey.Current[n.Name] || leaves(n) {
			continue
		}
		reply, err := gossip.Call(ctx, o.transport, n, o.SignedRoster)
		if err != nil {
			continue
		}
		theirs, err := o.OpenRoster(reply.Roster)
		if err != nil || theirs.Version < d.Roster.Version || bytes.Equal(reply.Roster, o.SignedRoster) {
			return nil
		}
		if theirs.Version > d.Roster.Version && o.Roster.CheckSuccessor(theirs) == nil { // it may be built on this one
			return nil
		}
		if err := o.restoreFolder(d.grounds); err != nil {
			return err
		}
		if err := o.Adopt(d.grounds.before, d.grounds.SignedRoster); err != nil {
			return err
		}
		o.signed = false
		return errors.Join(ErrOvertaken, o.Forget())
	}
	return nil
}
