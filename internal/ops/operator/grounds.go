package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// A change may shut a node out only because others could then do without it. If its command dies before
// any node has the roster, that may have ceased to be so when the next command finds it. So until it is
// published, a change keeps the grounds of its plan, and all that is needed to take it back.

const groundsFile = "grounds.json"

type grounds struct {
	Version int `json:"version"`
	// CaughtUp is from the survey that the plan was checked against.
	CaughtUp map[string]bool `json:"caught_up"`
	// The rest is the operator's folder before the change.
	SignedRoster []byte         `json:"signed_roster"`
	Gateways     []string       `json:"gateways"`
	Own          *roster.Roster `json:"own"`

	before *roster.Roster // which SignedRoster holds, unless the grounds were inferred
}

func (o *Operator) groundsOf(c *Change, s *Survey) (*grounds, error) {
	needed := s.CaughtUp
	if c.Leaving != nil && c.Leaving.Role == roster.Certifier {
		needed = nil // unless it is back, it may have retired. The change must then stand, so that --cancel can bring it back
	}
	own, err := o.Own()
	return &grounds{config.Version, needed, o.SignedRoster, o.Network.Gateways, own, o.Roster}, err
}

// UpgradeRequest begins the request of a change of release.
const UpgradeRequest = "upgrade "

// Switches reports whether c is such a change. It shuts out every node that cannot switch. Its grounds are that each has the
// program staged and loaded, and that the round is just ahead. Those end with its command, so no later one may publish it.
func (c *Change) Switches() bool { return strings.HasPrefix(c.Request, UpgradeRequest) }

func (c *Change) needsGrounds() bool {
	return c.ShutOut() != nil && c.Returning == nil || c.Evicts() || c.Switches()
}

// readGrounds returns nil if the pending change can no longer be taken back.
func (o *Operator) readGrounds(c *Change) (*grounds, error) {
	g := new(grounds)
	err := config.ReadJSON(o.groundsPath(), g)
	if errors.Is(err, fs.ErrNotExist) {
		return o.inferGrounds(c)
	}
	if err == nil {
		g.before, _, err = o.OpenAnyRoster(g.SignedRoster)
	}
	return g, err
}

// inferGrounds serves a move or replacement that has none, as one from an earlier release. It
// takes every node to have been needed. A change whose folders are being written was published.
func (o *Operator) inferGrounds(c *Change) (*grounds, error) {
	if !c.needsGrounds() || !o.allStaged(c) || c.Evicts() {
		return nil, nil
	}
	next, _, _, err := o.pendingRoster()
	if err != nil {
		return nil, err
	}
	if gone := c.ShutOut()[0]; o.Roster.Version > next.Version && !o.Roster.ListsInstance(gone.Name, gone.Key, gone.Instance) {
		return nil, nil // a later roster builds on it
	}
	needed := map[string]bool{}
	for _, n := range next.Servers() {
		needed[n.Name] = true
	}
	g, err := o.groundsOf(c, &Survey{CaughtUp: needed})
	if err != nil {
		return nil, err
	}
	own := g.Own
	g.SignedRoster, g.before = nil, next.Next()
	g.before.Version = next.Version - 1
	for _, old := range c.ShutOut() {
		g.before.Put(old)
		if mine, listed := own.Node(old.Name); old.Role == roster.Certifier {
			own.Put(old)
		} else if listed && !mine.Key.Equal(old.Key) {
			mine.FormerKeys = nil // it may have been a thief's, so a rotation takes it for a stranger
			own.Put(mine)
		}
	}
	return g, nil
}

// allStaged reports whether a change brings in nodes, and none can have run.
func (o *Operator) allStaged(c *Change) bool {
	return len(c.Joining) > 0 && !slices.ContainsFunc(c.Joining, func(n roster.Node) bool { return !config.Exists(o.stagedFolderOf(n)) })
}

func (o *Operator) groundsPath() string { return o.Path(filepath.Join(pendingDir, groundsFile)) }

// DropOutdatedChange forgets a change that an earlier command left pending, if no node has
// taken its roster, and the network is no longer as that command found it.
func (o *Operator) DropOutdatedChange(ctx context.Context) error {
	c, err := o.Pending()
	if c == nil || o.planned != nil {
		return err
	}
	if _, _, age, err := o.pendingRoster(); err != nil || age > 0 { // a rotation has taken it in
		return err
	}
	g, err := o.readGrounds(c)
	if g == nil || err != nil {
		return err
	}
	// At any other version the folder never showed it, or has taken it back already.
	if o.Roster.Version == g.before.Version+1 {
		if stands, err := o.stands(ctx, c, g); stands || err != nil {
			return err
		}
		if err := o.takeBack(g); err != nil {
			return err
		}
	}
	return o.callOff(c, g)
}

func (o *Operator) callOff(c *Change, g *grounds) error {
	o.Say(fmt.Sprintf("called off an interrupted change that the network never took (%s): if it is still wanted, its command plans it afresh", c.Request))
	for _, n := range c.ShutOut() {
		if n.Role == roster.Gateway && g.SignedRoster == nil {
			o.Say(fmt.Sprintf("if it is not, check the URL of %s in %s, and set it with `keelstone gateway url`", n.Name, o.PublicPath()))
		}
	}
	return o.Forget()
}

// Unsettled returns a change that a rotation has taken in, if it would shut out a node that keeps spends, and may not be published.
func (o *Operator) Unsettled() (*Change, error) {
	c, err := o.Pending()
	if c == nil || !o.Superseded {
		return nil, err
	}
	replaces := o.allStaged(c) && slices.ContainsFunc(c.ShutOut(), func(n roster.Node) bool { return n.Role != roster.Gateway })
	if !replaces && !c.Switches() {
		return nil, nil
	}
	if g, err := o.readGrounds(c); g == nil || err != nil {
		return nil, err
	}
	return c, nil
}

// CallOffUnsettled takes that change back. It signs nothing, as the new key's first roster is made from Own.
func (o *Operator) CallOffUnsettled(c *Change) error {
	g, err := o.readGrounds(c)
	if err != nil {
		return err
	}
	if err := o.restoreFolder(g); err != nil {
		return err
	}
	return o.callOff(c, g)
}

// stands reports whether the change is under way, or its grounds still hold. It shows the nodes only the roster from before it, if that.
func (o *Operator) stands(ctx context.Context, c *Change, g *grounds) (bool, error) {
	before := g.before
	adopted, signed := o.Roster, o.SignedRoster
	o.Roster, o.SignedRoster = before, g.SignedRoster
	if g.SignedRoster == nil {
		o.SignedRoster = []byte("{}") // which each node refuses, and answers with its own
	}
	nodes := before.Servers()
	replies, _ := o.Show(ctx, nodes)
	o.Roster, o.SignedRoster = adopted, signed

	hold, unaware := !c.Switches(), 0
	for i, n := range nodes {
		reply := replies[i]
		if reply != nil {
			switch theirs, err := o.OpenRoster(reply.Roster); {
			case err != nil:
			case theirs.Version > before.Version:
				return true, nil // it is this change's, or another copy of the folder has gone on, which a survey sorts out
			case n.Role == roster.Certifier:
				unaware++
			}
		}
		caughtUp := reply != nil && reply.CaughtUp()
		if !adopted.ListsInstance(n.Name, n.Key, n.Instance) {
			hold = hold && !caughtUp
		} else if g.CaughtUp[n.Name] {
			hold = hold && caughtUp
		}
	}
	if !hold && 2*unaware < roster.Seats { // not five, as the fifth may be one that only --cancel brings back
		return false, fmt.Errorf("four certifiers must say whether the network took an interrupted change (%s), and %d do: %w", c.Request, unaware, ErrTooFewReady)
	}
	return hold, nil
}

// takeBack gives the folder the roster from before the change. It skips the change's version, which a silent node may have.
func (o *Operator) takeBack(g *grounds) error {
	restored := g.before.Next().Next()
	signed, err := restored.Sign(o.Network.ID, o.Signer)
	if err != nil {
		return err
	}
	if err := o.restoreFolder(g); err != nil {
		return err
	}
	return o.Adopt(restored, signed)
}

// restoreFolder undoes what AdoptPending did, but for the roster.
func (o *Operator) restoreFolder(g *grounds) error {
	if err := o.listGateways(&proof.Network{Gateways: g.Gateways}, g.before); err != nil || !config.Exists(o.Path(setup.OwnFile)) {
		return err
	}
	return o.KeepOwn(g.Own)
}

// notePublished records that the pending change can no longer be taken back.
func (o *Operator) notePublished() error {
	o.planned = nil
	return sudo.RemoveAll(o.groundsPath())
}
