package shardlog

import (
	"slices"
	"testing"
	"time"

	seat "keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Seat 0 notes a mark, and loses its disk before any peer has that. Seats 1 and 2 lie: they only say that they have noted it.
func TestAnAcceptedEntryOutlastsAWipedSeatAndARestoredFollower(t *testing.T) {
	for name, how := range map[string]struct{ wiped, asksInVain bool }{
		"the seat only restarts":               {},
		"it is wiped":                          {wiped: true},
		"it is wiped, and hears no more tails": {wiped: true, asksInVain: true},
	} {
		t.Run(name, func(t *testing.T) {
			var data [roster.Seats]shardtest.SeatData
			s := shardOfCertifiers(t, &data)
			leader := s.leader()
			followers := slices.DeleteFunc(slices.Clone(s.replicas), func(r *replica) bool { return r == leader })
			holder, late := followers[0], followers[1]
			backup, before := holder.Disk.Clone(), leader.log.Marked().Index

			noting, unasked := []int{0}, []int(nil) // the honest seats that get new marks, and those that get no claims
			s.Hook = func(p *simloop.Packet) {
				to := slices.Index(s.certifiers, p.To)
				switch m := p.Message.(type) {
				case *fence.TailRequest:
					p.Drop = how.asksInVain && unasked != nil
				case *fence.Ask:
					p.Drop = slices.Contains(unasked, to)
				case *fence.Note:
					if p.From != leader.Node || m.Mark.Index <= before {
						return
					}
					if p.Drop = !slices.Contains(noting, to); to == 1 || to == 2 {
						lie := shardtest.Assent(s.Network.ID, p.To.Key, to, m, s.View().Entry().Generation())
						s.After(time.Millisecond, func() { s.certifiers[to].Env.Send(leader.Name, lie) })
					}
				}
			}
			s.sever(late)
			e := s.propose(leader)
			s.Run(50 * time.Millisecond)

			noting = nil
			if s.certifiers[0].Kill(); how.wiped {
				s.certifiers[0].Disk, data[0].Doubtful = disk.NewMem(), true
			}
			s.certifiers[0].Restart()
			s.Run(time.Second)
			noting = []int{3, 4}
			if s.Run(time.Second); !s.marked(e) { // it may wait for seat 0 to note it again
				noting = []int{0, 3, 4}
			}
			s.await("the entry is accepted", time.Second, func() bool { return s.marked(e) })

			// The leader keeps its copy, behind a cut. Its follower goes back to a backup.
			s.Heal()
			s.Isolate(leader.Name)
			holder.restore(backup)
			unasked = []int{0, 1, 2, 3, 4, 5, 6}
			s.Run(2 * time.Second)
			unasked = []int{3, 4}
			s.never("a replica without the accepted entry leads", func() bool { return holder.term != 0 || late.term != 0 })
		})
	}
}

// shardOfCertifiers is a settled shard whose seats are whole certifiers, which catch up from each other.
func shardOfCertifiers(t *testing.T, data *[roster.Seats]shardtest.SeatData) *shard {
	w := simloop.New(1, simloop.Options{Replicas: 3, Log: simLog()})
	s := &shard{World: w, t: t, config: tiny, leaders: map[uint64]bool{}}
	for i, n := range w.Roster.Certifiers() {
		s.certifiers = append(s.certifiers, w.Add(n.Name, func(env loop.Env) (loop.Handler, error) {
			return seat.Start(env, seat.Config{Standing: &data[i]})
		}))
	}
	for _, n := range w.Roster.Replicas(0) {
		s.replicas = append(s.replicas, s.addReplica(n.Name))
	}
	s.commit(3)
	s.converge()
	s.Run(time.Second)
	return s
}
