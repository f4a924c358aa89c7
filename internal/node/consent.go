package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// meetEvery is how often a certifier tries to reach the holder of a key that it has approved.
const meetEvery = 250 * time.Millisecond

// consent decides whether a certifier votes for a new committee. Its operator
// must have signed for that committee, and the newcomer must have proved its key
// on a connection: a mistyped or lost key would get a seat that never votes.
type consent struct {
	node   *node
	floors *floors.Book
	// unmet takes a consent whose newcomer has yet to answer, and met is the last whose has.
	unmet    chan config.Consent
	met      atomic.Pointer[config.Consent]
	complain rate.Sometimes
}

func startConsent(life context.Context, n *node, env loop.Env, book *floors.Book) *consent {
	c := &consent{node: n, floors: book, unmet: make(chan config.Consent, 1), complain: rate.Sometimes{Interval: time.Minute}}
	c.met.Store(new(config.Consent))
	go c.keepMeeting(life)
	filed := keepReading(life, n, n.folder.ConsentApproval)
	last := filed()
	c.given()
	loop.Every(env, rereadEvery, func() { // so that the peers hear of each change, though no handover is proposed
		if now := filed(); now != last {
			last = now
			c.given()
		}
	})
	return c
}

// given reads the file each time, so that approving and withdrawing need no restart.
func (c *consent) given() config.Consent {
	given, err := c.node.folder.ConsentApproval()
	if err != nil {
		c.complain.Do(func() { c.node.log.Error("cannot use the approved committee", "error", err) })
	} else if !given.Filed {
		c.floors.Withdraw(floors.Committee)
	}
	return inForce(c.floors, floors.Committee, given)
}

// approves is certifier.Config.Approved. It runs on the loop, so it only asks
// for the newcomer to be called, and says yes when it is next asked.
func (c *consent) approves(epoch uint32, next proof.Committee) bool {
	asked := config.Consent{Epoch: epoch, Next: next}
	if c.given() != asked {
		return false
	}
	if *c.met.Load() == asked {
		return true
	}
	select {
	case c.unmet <- asked:
	default:
	}
	return false
}

func (c *consent) keepMeeting(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case asked := <-c.unmet:
			if err := c.meet(ctx, asked); err != nil {
				c.complain.Do(func() { c.node.log.Warn("the approved committee waits for its newcomer", "error", err) })
			} else {
				c.met.Store(&asked)
			}
			time.Sleep(meetEvery)
		}
	}
}

// meet calls the holder of each key that is new in asked. The handshake proves the key.
func (c *consent) meet(ctx context.Context, asked config.Consent) error {
	n := c.node
	handovers, err := certifier.StoredHandovers(disk.OS(n.folder.Path(config.DataDir)), n.folder.Network)
	if err != nil {
		return err
	}
	sitting, nodes := ballot.CurrentEpoch(n.folder.Network, handovers).Committee, n.rosters.newest.Load()
	for seat, newcomer := range nodes.Roster.Certifiers() {
		if asked.Next[seat] == sitting[seat] {
			continue
		}
		newcomer.Key = asked.Next[seat][:] // whatever key the roster lists
		if _, err := gossip.Call(ctx, n.transport, newcomer, &nodes.View.Chain); err != nil {
			return fmt.Errorf("the new %s must be running: %w", newcomer.Name, err)
		}
	}
	return nil
}

// consents tells the network's operator whether the roster's committee is approved here.
func (n *node) consents() bool {
	given, err := n.folder.Consent()
	return err == nil && given.Next == n.rosters.current().Committee()
}
