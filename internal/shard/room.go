package shard

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
)

// This file says whether a shard has room for new spends. Its leader must have room, and so must a majority:
// every entry and every round waits for one. A leader that went by its own room would use up the
// others' reserves, and they could then store no round, for this shard or any other.

const (
	// strainPatience is how long memory may stay short with nothing in flight
	// before that counts as full, and no longer as a passing overload.
	strainPatience = 10 * time.Second
	// reportLasts is how long a silent follower is still relied on.
	reportLasts = time.Second
)

// timeStrain follows each pulse. Followers time it too, or each change of leader would start the wait again.
func (r *Replica) timeStrain(now time.Duration) {
	if r.strained() && r.ledger.TailSpends() == 0 && len(r.ledger.Proposed()) == 0 {
		r.strainedSince = cmp.Or(r.strainedSince, now)
	} else {
		r.strainedSince = 0
	}
}

func (r *Replica) strained() bool { return r.cfg.Strained != nil && r.cfg.Strained() }

// ownShortage returns how short this replica is of disk or memory.
func (r *Replica) ownShortage() wire.Shortage {
	switch {
	case r.ledger.Loaded() && r.ledger.Room() == 0, errors.Is(r.log.Trouble(), shardlog.ErrDiskShort):
		return wire.OutOfRoom
	case !r.strained():
		return wire.NoShortage
	case r.strainedSince != 0 && r.env.Elapsed()-r.strainedSince > strainPatience:
		return wire.OutOfRoom
	}
	return wire.Strained
}

// shortage returns the shard's if this replica leads, and otherwise its own.
func (r *Replica) shortage() wire.Shortage {
	if r.term == nil {
		return r.ownShortage()
	}
	return max(r.ownShortage(), r.term.followers.needed)
}

// full reports whether this replica is out of room or, if it leads, whether every majority is.
// A leader that is full alone is about to yield, and its shard will go on taking spends.
func (r *Replica) full() bool {
	if r.term == nil {
		return r.ownShortage() == wire.OutOfRoom
	}
	f := &r.term.followers
	return f.needed == wire.OutOfRoom || r.ownShortage() == wire.OutOfRoom && f.noneToSpare
}

// followersRoom is what a leader knows of its followers' room.
type followersRoom struct {
	began   time.Duration // the term. Until a follower has had time to report, it is taken to have room
	reports [roster.MaxReplicas]roomReport
	needed  wire.Shortage // the worst among the followers that a majority cannot do without
	// noneToSpare is set if too few followers have room to make a majority without the leader.
	noneToSpare bool
}

type roomReport struct {
	shortage wire.Shortage
	at       time.Duration
}

func (f *followersRoom) note(replica int, shortage wire.Shortage, now time.Duration) {
	f.reports[replica] = roomReport{shortage, now}
}

// review picks the roomiest majority of those that report. With no such majority nothing
// is logged anyway, and lack of room is not why.
func (f *followersRoom) review(replicas []roster.Node, leader string, now time.Duration) {
	var heard []wire.Shortage
	for _, n := range replicas {
		if report := f.reports[n.Index]; n.Name != leader && now-max(report.at, f.began) < reportLasts {
			heard = append(heard, report.shortage)
		}
	}
	slices.Sort(heard)
	needed := len(replicas) / 2
	f.needed = wire.NoShortage
	f.noneToSpare = needed >= len(heard) || heard[needed] == wire.OutOfRoom
	if needed > 0 && needed <= len(heard) {
		f.needed = heard[needed-1]
	}
}
