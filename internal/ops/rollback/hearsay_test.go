package rollback

import (
	"crypto/ed25519"
	"testing"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/store/archive"
)

// Two of the three may lie, and one lock binds no ballot that does not hear of it.
func TestNoWordPassesArchivedLeavesUntilFiveSeatsHaveTheirLock(t *testing.T) {
	w, lockers := newWorld(t), certifiers(0, 1, 2)
	w.Hook = func(p *simloop.Packet) {
		if a, ok := p.Clone().(*Answer); ok {
			p.Message, a.Lock = a, nil
		}
	}
	w.addAll(proven, 9, lockers...)
	w.locked = 10
	w.add(proven, w.latest(9), lockers...)
	_, err := w.useArchive().PutRun(t.Context(), archive.Run{Link: archive.Link{First: 1, Last: 10}}, nil)
	w.check(err)
	w.wantHeld(replica, "waits for round 10")
	w.resume(replica, theArchive)
	w.wantHeld(replica, "five certifiers to have the lock on round 10")

	w.Hook = nil
	for _, seat := range certifiers(3, 4) {
		w.Node(seat).Restart()
	}
	w.wantRunning(replica, 9)
}

func TestMadeUpSeatsApproveNoQuorumStart(t *testing.T) {
	w := quorumWorld(t)
	for _, name := range certifiers(3, 4) {
		w.Keys[name] = simloop.NewCast(2, simloop.Options{}).Keys[name]
		w.Roster.Rekey(name, w.Keys[name].Public().(ed25519.PublicKey))
	}
	w.addAll(proven, 9, deadSite...)
	w.wantStillHeld("approve it and have intact data, and has 3")
}

func TestAStrangersRoundCountsThoughAnotherHasJustShownAForgery(t *testing.T) {
	w := coldWorld(t, proven, 6)
	forged := w.latest(9)
	forged.Round.Header.Round++
	for range 10 {
		w.gate(replica).TakeFromStranger(forged)
	}
	w.gate(replica).TakeFromStranger(w.latest(9))
	w.wantRunning(replica, 9)
}

func TestAnEmptyVolumeUnderAReadOnlyFolderHoldsAllButAFirstStart(t *testing.T) {
	for _, round := range []int{0, 6} {
		w := coldWorld(t, proven, round, "gateway-0")
		w.Add("gateway-0", func(env loop.Env) (loop.Handler, error) {
			gate, _ := OpenMemory(env, Disks{}, nil)
			return gate, nil
		})
		if round > 0 {
			w.wantHeld(replica, "gateway-0 "+emptyDisk)
			w.resume(replica, "gateway-0")
		}
		w.wantRunning(replica, uint64(round))
	}
}
