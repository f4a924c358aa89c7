package node

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	rosterchain "keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/proof"
)

// permissions is what a certifier's own operator has put in its folder. The network's operator must not be able to
// change who the certifiers are, or a thief of that key could appoint those who choose the rosters.
type permissions struct {
	trust config.Trust
	// superseded says that trust has a key which the chain has yet to take.
	superseded bool
	// approved is the committee that may follow the sitting one.
	approved, sitting proof.Committee
	moves             []roster.Move
}

func (n *node) rosterConfig(consent *consent, moves func() []roster.Move) rosterchain.Config {
	return rosterchain.Config{
		Approves: func(now, next *roster.View) error {
			f := n.rosters.onLoop.Load()
			p := permissions{trust: f.Trust, superseded: f.Superseded, moves: moves()}
			if next.Entry().Link || next.Roster.Committee() != now.Roster.Committee() {
				epoch, given := n.epoch(), consent.given()
				if p.sitting = epoch.Committee; given.Epoch == epoch.Number {
					p.approved = given.Next
				}
			}
			return p.allow(now, next)
		},
		Kept: n.folder.KeptChange(),
		Keep: func(c *roster.Change) {
			if err := n.folder.KeepChange(c); err != nil {
				n.log.Warn("cannot store the operator's request, which must be sent again if this certifier restarts", "error", err)
			}
		},
	}
}

var errOldKey = errors.New("this certifier has been given a new operator's key, and takes no roster from the old one")

// allow is rosters.Config.Approves.
func (p permissions) allow(now, next *roster.View) error {
	was, is := now.Entry(), next.Entry()
	switch {
	case was.Height == 0:
	case is.Operator != was.Operator:
		if is.Operator != p.trust.Key || !slices.Contains(p.trust.FormerKeys, was.Operator) {
			return fmt.Errorf("%w: it needs the new %s", rosterchain.ErrUnapproved, config.TrustFile)
		}
	case p.superseded:
		return errOldKey
	}
	before := now.Roster.Certifiers()
	for seat, n := range next.Roster.Certifiers() {
		switch old := before[seat]; {
		case !n.Key.Equal(old.Key) || was.Height > 0 && is.Seats[seat].Key != was.Seats[seat].Key:
			if committee := next.Roster.Committee(); committee != p.approved && committee != p.sitting { // the second calls a replacement off
				return fmt.Errorf("%w: a new key for %s", rosterchain.ErrUnapproved, n.Name)
			}
		case n.Instance != old.Instance:
			if !slices.Contains(p.moves, n.Move()) {
				return fmt.Errorf("%w: the move of %s", rosterchain.ErrUnapproved, n.Name)
			}
		case n.Address != old.Address && !is.Seats[seat].Vacant():
			return fmt.Errorf("%s can change its address only by a move", n.Name)
		}
	}
	return nil
}
