package vouch

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
)

func (w *world) now() time.Time { return simloop.Start.Add(w.Elapsed()) }

// A snapshot of the disk would otherwise carry the word to any later start.
func TestAnOldWordDoesNotCountAtAStart(t *testing.T) {
	for age, counts := range map[time.Duration]bool{time.Minute: true, time.Hour: false, -time.Hour: false} {
		w := coldWorld(t, proven, 6, "gateway-0")
		w.wantHeld(replica, "gateway-0 did not answer yet")
		w.Node(replica).Kill()
		_, err := DeclareLast(w.Node(replica).Disk, w.now().Add(-age))
		w.check(err)
		w.Node(replica).Restart()
		if !counts {
			w.wantHeld(replica, "gateway-0 did not answer yet")
			w.resume(replica, "gateway-0")
		}
		if !w.startedWithin(8*time.Second, replica) {
			t.Errorf("after a word that is %v old, it says %q", age, w.gate(replica).Held())
		}
	}
}

// Checkers of the last release stored no round.
func TestACopiedNetworkStartsBesideCheckersThatHaveNoRound(t *testing.T) {
	w := newWorld(t)
	checker := w.AddChecker(3).Name
	w.addAll(copied, 6, checker)
	w.addMemory(checker)
	w.Hook = func(p *simloop.Packet) {
		_, isRequest := p.Message.(*Request)
		p.Drop = p.To.Name == checker && !isRequest
	}
	if !w.startedWithin(8*time.Second, replica) {
		t.Errorf("it says %q", w.gate(replica).Held())
	}
}

// The command takes two steps, and the node may start between them.
func TestAWipedNodeThatStartsOnTheWordHoldsNoOther(t *testing.T) {
	const wiped = "certifier-6"
	w := coldWorld(t, proven, 6)
	w.wantRunning(replica, 6)
	n := w.Node(wiped)
	n.Kill()
	n.Disk = disk.NewMem()
	w.restartAll()
	w.wantHeld(replica, wiped+" "+emptyDisk)
	w.check(disk.WriteFile(n.Disk, waivedFile, []byte(w.now().Format(time.RFC3339)+"\n"+wiped)))
	w.wantRunning(replica, 6)
}
