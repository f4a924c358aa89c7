package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// A change may shut a node out only because others could then do without it. If its command dies before
// its entry counts, that may have ceased to be so when the next command finds it. So a change keeps the grounds of its plan.

const groundsFile = "grounds.json"

type grounds struct {
	Version int `json:"version"`
	// CaughtUp is from the survey that the plan was checked against.
	CaughtUp map[string]bool `json:"caught_up"`
	// The rest is only read: see undoUntaken.
	SignedRoster []byte         `json:"signed_roster,omitzero"`
	Gateways     []string       `json:"gateways,omitzero"`
	Own          *roster.Roster `json:"own,omitzero"`
}

// UpgradeRequest begins the request of a change of release.
const UpgradeRequest = "upgrade "

// Switches reports whether c is such a change. It shuts out every node that cannot switch. Its grounds are that each has the
// program staged and loaded, and that the round is just ahead. Those end with its command, so no later one may publish it.
func (c *Change) Switches() bool { return strings.HasPrefix(c.Request, UpgradeRequest) }

func (c *Change) needsGrounds() bool {
	return c.ShutOut() != nil && c.Returning == nil || c.Evicts() || c.Switches()
}

// readGrounds returns none for a change from a release that kept none.
func (h *Home) readGrounds() (g grounds, err error) {
	if err = config.ReadJSON(h.pendingPath(groundsFile), &g); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return g, err
}

// settlePending has the seats decide a change that an earlier command left. It returns the change if they have chosen it, and otherwise forgets it.
func (o *Operator) settlePending(ctx context.Context) (*Change, error) {
	if err := o.DropUnpublishedRecovery(); err != nil {
		return nil, err
	}
	c, err := o.Pending()
	if c == nil || o.View.Height() > 0 && c.isIn(o.View) {
		return c, err
	}
	s, err := o.Survey(ctx)
	if err == nil && o.View.Height() == 0 { // an earlier release left it, and the folder's roster may be one that no node took
		if c.isIn(o.View) && countIn(s.Current, o.Roster.Certifiers(), "") >= proof.Quorum {
			return c, nil // no older one can begin the chain, and the seats may be waiting for its nodes to start
		}
		if err = o.Petition(ctx, roster.Request{}, func(e *roster.Entry) bool { return e.Height > 0 }); err == nil {
			s, err = o.Survey(ctx)
		}
	}
	if err == nil && o.isOpen(c) {
		err = o.sendOrWithdraw(ctx, c, s)
	}
	if err != nil {
		return nil, err
	}
	if c.isIn(o.View) {
		return c, nil
	}
	if len(c.Joining) > 0 || c.needsGrounds() { // of any other, a later roster does not show whether it was chosen
		o.Say(fmt.Sprintf("called off an interrupted change that the network never took (%s): if it is still wanted, its command plans it afresh", c.Request))
	}
	return nil, o.Forget()
}

// isOpen reports whether the seats could still choose a change's roster as it is.
func (o *Operator) isOpen(c *Change) bool {
	return c.roster != nil && c.roster.Lists(roster.OperatorName, o.OperatorKey[:]) && o.checkNext(c.roster) == nil &&
		len(needingApproval(o.Roster, c.roster, o.Committee())) == 0
}

// sendOrWithdraw publishes a change whose grounds hold. The request for any other cannot be taken back once a
// seat may have it. So a roster that changes nothing is raced against it, and the seats choose one of the two.
func (o *Operator) sendOrWithdraw(ctx context.Context, c *Change, s *Survey) error {
	switch hold, err := o.groundsHold(c, s); {
	case err != nil:
		return err
	case hold:
		return o.send(ctx, c)
	case !o.wasSent():
		return nil
	}
	same := o.Roster.Next()
	signed, err := same.Sign(o.Network.ID, o.Signer)
	if err != nil {
		return err
	}
	return o.PublishRoster(ctx, same, signed)
}

// groundsHold reports whether the nodes that a change shuts out have not caught up, and those that it counted on still have.
func (h *Home) groundsHold(c *Change, s *Survey) (bool, error) {
	if !c.needsGrounds() {
		return true, nil
	}
	g, err := h.readGrounds()
	hold := !c.Switches()
	for _, n := range h.Roster.Servers() {
		if !lists(c.roster, n) {
			hold = hold && !s.CaughtUp[n.Name]
		} else if g.CaughtUp == nil || g.CaughtUp[n.Name] {
			hold = hold && s.CaughtUp[n.Name]
		}
	}
	return hold, err
}

// undoUntaken goes back to the roster that the network has. Earlier releases made a roster the
// folder's before any node had taken it, and kept among its grounds what that overwrote.
func (h *Home) undoUntaken(taken *roster.Roster) error {
	g, err := h.readGrounds()
	if g.Own == nil || err != nil {
		return err
	}
	if err := h.listGateways(&proof.Network{Gateways: g.Gateways}, taken); err != nil || !config.Exists(h.Path(setup.OwnFile)) {
		return err
	}
	return h.KeepOwn(g.Own)
}
