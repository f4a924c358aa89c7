package certifier

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// load restores what the disk holds. What is damaged beyond correction is left
// out, as if the disk were new.
func (c *Certifier) load() error {
	if err := c.loadHandovers(); err != nil {
		return fmt.Errorf("%s: %w", handoversFile, err)
	}
	c.enterEpoch()

	cell, data, err := disk.OpenCellOrReset(c.env.FS, ballotFile, ballotCapacity, c.lost)
	if err != nil {
		return err
	}
	var state saved
	if err := state.decode(data); err != nil {
		return errors.Join(fmt.Errorf("%s: %w", ballotFile, err), cell.Close())
	}
	c.store = &store{env: c.env, trust: c.trust, cell: cell, onSynced: c.cfg.Synced, snapshot: func() saved {
		return saved{c.voter.Epoch.Number, c.voter.State, c.open, c.latest, c.seal(), c.doubtedShards(), new(c.seat.held), c.env.PublicKey()}
	}}
	c.seat, c.doubtedAtStart = newMembership(c.env, c.cfg.Standing, *cmp.Or(state.Seat, new(heldSeat))), state.Doubted
	if state.Epoch == c.voter.Epoch.Number {
		c.voter.State, c.open = state.State, state.Open
		c.checkSeal(state)
	}
	if state.Latest == nil {
		return nil
	}
	if err := c.adopt(&wire.Latest{Round: *state.Latest}); err != nil {
		c.lost(err)
	}
	return nil
}

func (c *Certifier) loadHandovers() error {
	data, err := disk.MendFile(c.env.FS, handoversFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, disk.ErrCorrupt):
		c.lost(err)
		return nil
	case err != nil:
		return err
	}
	return c.trust.Load(data)
}

func (c *Certifier) lost(err error) {
	lostState.Inc()
	c.env.Log.Error("stored state is damaged and will be taken from peers", "error", err)
}

func (c *Certifier) doubtedShards() []uint16 {
	if c.registry == nil { // which opens after the store
		return c.doubtedAtStart
	}
	return c.registry.Confined()
}
