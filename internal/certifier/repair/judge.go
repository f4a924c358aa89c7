package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

const (
	// A learner that is heard but does not catch up is given up after three times RepairAfter, and the time to copy at this
	// rate, which is under a tenth of the usual. Its word on its progress counts for nothing, as its key may be stolen.
	slowestCopy = 200_000 // leaves a second
	// So are the years of rounds that it must fetch.
	slowestRounds = 2_000
	// mostReopenings bounds how often one learner can leave its shard a replica short.
	mostReopenings = 3
)

// Why a learner cannot take its next step. The words are for `keelstone status`.
var (
	errNotWanted  = errors.New("its place's holder has been heard, and is not asked to leave")
	errCopying    = errors.New("it does not have the tree and the log yet")
	errOnlyCopy   = errors.New("no replica that stays has the shard's last accepted spends, so a silent one may hold the only copy")
	errNeeded     = errors.New("the shard's other replicas are not a sound majority")
	errUnarchived = errors.New("only the replica that is to leave may have signed spends that the archive lacks")
	errUnwarned   = errors.New("most of the shard's replicas have yet to take the roster")
)

// Judge is rosters.Config.JudgesStep.
func (s *Seat) Judge(now, _ *roster.View, step *roster.Step) error {
	if s.follow(); now.Roster.Version != s.roster.Version {
		return errors.New("this certifier obeys another roster")
	}
	if err := s.judge(step); err != nil {
		return fmt.Errorf("this certifier does not agree to %v: %w", step, err)
	}
	return nil
}

func (s *Seat) judge(step *roster.Step) error {
	learner, _ := s.roster.Learner(step.Shard, int(step.Index))
	switch step.Do {
	case roster.AddLearner:
		if m, _ := s.roster.Machine(step.Offer.Machine); !s.spares.fit(m, s.bytesOf(step.Shard)) {
			return errors.New("its machine is silent, or short of disk")
		}
		return unless(s.wanted(step.Shard, int(step.Index)), errNotWanted)
	case roster.Close:
		return s.awaits(learner)
	case roster.Promote:
		for _, l := range s.roster.Promoted(learner) {
			if err := s.awaits(l); err != nil {
				return err
			}
		}
		return nil
	case roster.Reopen:
		return unless(observer{s}.Stuck(learner), errors.New("it has only just been closed"))
	case roster.DropLearner:
		holder, _ := s.roster.Node(learner.Place())
		back := !s.roster.Planned(learner.Shard, learner.Index) && s.atWork(holder)
		return unless(back || s.isStuck(s.copies[step.Shard], learner) || s.roster.Drains(learner.Home()), errors.New("it may yet finish"))
	}
	return errors.New("no step does that")
}

func unless(ok bool, err error) error {
	if ok {
		return nil
	}
	return err
}

// wanted reports whether a place is to have a new holder.
func (s *Seat) wanted(shard uint16, index int) bool {
	holder, held := s.roster.Node(roster.AggregatorName(shard, index))
	return s.roster.Planned(shard, index) || held && s.presence.silent(holder)
}

// atWork reports whether a replica runs and, if the seat has been asking, has caught up.
// So one that shows up for a moment, again and again, does not have its learner dropped.
func (s *Seat) atWork(replica roster.Node) bool {
	c := s.copies[replica.Shard]
	return s.presence.heard(replica) && (c == nil || c.holds(c.member(replica)))
}

// awaits says why a learner cannot take its next step, which is to close its place or, if that is closed or new, to take it.
func (s *Seat) awaits(learner roster.Node) error {
	c := s.copies[learner.Shard]
	have, stayers := len(c.replicas()), c.sound(learner.Index)
	leaver := learner.Index
	switch closes := leaver < have && !learner.Closing; {
	case closes && !s.wanted(learner.Shard, leaver):
		return errNotWanted
	case len(stayers) == 0:
		return errOnlyCopy
	case !c.holds(c.member(learner)):
		return errCopying
	case leaver < have && s.roster.Archive != "" && !c.keepsUnarchived(leaver):
		return errUnarchived
	case closes:
		stayers = slices.DeleteFunc(stayers, func(m *member) bool { return !s.presence.heard(m.Node) })
		return unless(len(stayers) > have/2 || s.presence.silent(c.replicas()[leaver].Node), errNeeded)
	}
	return unless(c.forewarned(leaver), errUnwarned)
}

// isStuck reports whether another machine should be tried in place of a learner's.
func (s *Seat) isStuck(c *copying, learner roster.Node) bool {
	m := c.member(learner)
	seconds := s.leavesOf(learner.Shard)/slowestCopy + s.cfg.Latest().Header.Round/slowestRounds
	allowed := 3*s.roster.RepairAfter() + time.Duration(seconds)*time.Second
	return s.presence.silent(learner) || m.lagged > max(allowed, time.Minute) || m.reopened >= mostReopenings
}
