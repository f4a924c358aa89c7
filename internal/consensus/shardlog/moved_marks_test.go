package shardlog

import (
	"slices"
	"testing"
	"time"

	seat "keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Seats 0, 3 and 4 note a mark, and seats 1 and 2 only say so. Seat 0 is then wiped, and hears of the mark from seat 3 alone.
func TestAnAcceptedEntryOutlastsAWipedSeatAndItsLeadersMove(t *testing.T) {
	for name, moves := range map[string]struct{ before, after int }{
		"the leader keeps its key":       {},
		"it is moved before the wipe":    {before: 1},
		"it is moved after the catch-up": {after: 1},
		"its key is forgotten":           {before: roster.KeptKeys + 1},
	} {
		t.Run(name, func(t *testing.T) {
			var data [roster.Seats]shardtest.SeatData
			s := shardOfCertifiers(t, &data)
			leader := s.leader()
			followers := slices.DeleteFunc(slices.Clone(s.replicas), func(r *replica) bool { return r == leader })
			holder, late := followers[0], followers[1]
			backup, before := holder.Disk.Clone(), leader.log.Marked().Index

			unasked := []int{0, 1, 2, 3, 4, 5, 6}
			s.Hook = func(p *simloop.Packet) {
				to := slices.Index(s.certifiers, p.To)
				switch m := p.Message.(type) {
				case *seat.Knowledge:
					p.Drop = p.From == s.certifiers[4]
				case *fence.Ask:
					p.Drop = slices.Contains(unasked, to)
				case *fence.Note:
					if p.From != leader.Node || m.Mark.Index <= before {
						return
					}
					if p.Drop = !slices.Contains([]int{0, 3, 4}, to); to == 1 || to == 2 {
						lie := shardtest.Assent(s.Network.ID, p.To.Key, to, m, 0)
						s.After(time.Millisecond, func() { s.certifiers[to].Env.Send(leader.Name, lie) })
					}
				}
			}
			s.sever(late)
			e := s.propose(leader)
			s.await("the entry is accepted", time.Second, func() bool { return s.marked(e) })

			// The leader keeps its copy, behind a cut. Its follower goes back to a backup.
			s.Heal()
			s.Isolate(leader.Name)
			holder.restore(backup)
			for range moves.before {
				s.Rekey(leader.Name)
			}
			s.certifiers[0].Kill()
			s.certifiers[0].Disk, data[0].Doubtful = disk.NewMem(), true
			s.certifiers[0].Restart()
			s.Run(2 * time.Second)
			for range moves.after {
				s.Rekey(leader.Name)
			}
			unasked = []int{3, 4}
			s.never("a replica without the accepted entry leads", func() bool { return holder.term != 0 || late.term != 0 })
		})
	}
}
