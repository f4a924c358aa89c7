package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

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
}

// groundsOf returns nil for a change that needs none.
func (o *Operator) groundsOf(c *Change, s *Survey) (*grounds, error) {
	if c.Replaced == nil && c.Leaving == nil || c.Returning != nil {
		return nil, nil
	}
	needed := s.CaughtUp
	if c.Leaving != nil && c.Leaving.Role == roster.Certifier {
		needed = nil // unless it is back, it may have retired. The change must then stand, so that --cancel can bring it back
	}
	own, err := o.Own()
	return &grounds{config.Version, needed, o.SignedRoster, o.Network.Gateways, own}, err
}

func (o *Operator) groundsPath() string { return o.Path(filepath.Join(pendingDir, groundsFile)) }

// DropOutdatedChange forgets a change that an earlier command left pending, if no node has
// taken its roster, and the network is no longer as that command found it.
func (o *Operator) DropOutdatedChange(ctx context.Context) error {
	c, err := o.Pending()
	if c == nil || o.planned {
		return err
	}
	var g grounds
	if err := config.ReadJSON(o.groundsPath(), &g); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	before, age, err := o.OpenAnyRoster(g.SignedRoster)
	if err != nil || age > 0 { // a rotation has taken it in
		return err
	}
	// At any other version the folder never showed it, or has taken it back already.
	if o.Roster.Version == before.Version+1 {
		if stands, err := o.stands(ctx, c, &g, before); stands || err != nil {
			return err
		}
		if err := o.takeBack(&g, before); err != nil {
			return err
		}
	}
	o.Say(fmt.Sprintf("called off an interrupted change that the network never took (%s): if it is still wanted, its command plans it afresh", c.Request))
	return o.Forget()
}

// stands reports whether the change is under way, or its grounds still hold. It shows the nodes only the roster from before it.
func (o *Operator) stands(ctx context.Context, c *Change, g *grounds, before *roster.Roster) (bool, error) {
	adopted, signed := o.Roster, o.SignedRoster
	o.Roster, o.SignedRoster = before, g.SignedRoster
	nodes := before.Servers()
	replies, _ := o.Show(ctx, nodes)
	o.Roster, o.SignedRoster = adopted, signed

	hold, unaware := true, 0
	for i, n := range nodes {
		reply := replies[i]
		switch {
		case reply == nil:
		case bytes.Equal(reply.Roster, signed):
			return true, nil
		case n.Role == roster.Certifier && bytes.Equal(reply.Roster, g.SignedRoster):
			unaware++
		default:
			if theirs, err := o.OpenRoster(reply.Roster); err == nil && theirs.Version > before.Version {
				return true, nil // another copy of the folder has gone on, which a survey sorts out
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
func (o *Operator) takeBack(g *grounds, before *roster.Roster) error {
	restored := before.Next().Next()
	signed, err := restored.Sign(o.Network.ID, o.Signer)
	if err != nil {
		return err
	}
	if err := o.listGateways(&proof.Network{Gateways: g.Gateways}, restored); err != nil {
		return err
	}
	if config.Exists(o.Path(setup.OwnFile)) {
		if err := o.KeepOwn(g.Own); err != nil {
			return err
		}
	}
	return o.Adopt(restored, signed)
}

// notePublished records that the pending change can no longer be taken back.
func (o *Operator) notePublished() error { return sudo.RemoveAll(o.groundsPath()) }
