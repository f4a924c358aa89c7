package rollback

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
)

// The word was true when it was given. By the time that the disk comes back, it is not.
func TestNoSnapshotBringsAWordBack(t *testing.T) {
	for s, reason := range map[standing]string{proven: "gateway-0 did not answer yet", restored: "restored or wiped"} {
		for _, after := range []time.Duration{0, time.Second} { // before the node has taken the word, and once it has
			w := coldWorld(t, s, 6, "gateway-0")
			w.wantHeld("certifier-0", reason)
			n := w.Node("certifier-0")
			declared, err := DeclareLast(n.Disk)
			w.check(err)
			w.Run(after)
			snapshot := n.Disk.Clone()
			w.Run(time.Second)
			if held := w.gate("certifier-0").Held(); strings.Contains(held, reason) {
				t.Fatalf("after the word %+v it says %q", declared, held)
			}
			n.Kill()
			n.Disk = snapshot
			n.Restart()
			w.wantHeld("certifier-0", reason)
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

func TestAWipedNodeThatStartsOnTheWordHoldsNoOther(t *testing.T) {
	const wiped = "certifier-6"
	w := coldWorld(t, proven, 6)
	w.wantRunning(replica, 6)
	n := w.Node(wiped)
	n.Kill()
	n.Disk = disk.NewMem()
	w.restartAll()
	w.wantHeld(replica, wiped+" "+emptyDisk)
	w.resume(wiped, wiped)
	w.wantRunning(replica, 6)
}

// A script gives the word as soon as the node says that it waits.
func TestANodeCanTakeTheWordFromTheMomentThatItAsks(t *testing.T) {
	w := coldWorld(t, restored, 6)
	if held := w.gate("certifier-0").Held(); !strings.Contains(held, lastResort) {
		t.Fatalf("it says %q", held)
	}
	w.resume("certifier-0", theCount)
	if w.wantRunning("certifier-0", 6); !w.gate("certifier-0").Excused() {
		t.Fatal("it has not taken the word")
	}
}

func TestAnAnswerToTheLastProcesssQuestionIsNotCalledTaken(t *testing.T) {
	w := coldWorld(t, proven, 6, "gateway-0")
	w.wantHeld(replica, "gateway-0 did not answer yet")
	n := w.Node(replica)
	n.Kill()
	w.resume(replica, "gateway-0")
	n.Restart()
	if taken, _ := Taken(n.Disk); taken {
		t.Error("the new process is said to have taken it")
	}
	w.wantHeld(replica, "gateway-0 did not answer yet")
	w.resume(replica, "gateway-0")
	w.wantRunning(replica, 6)
	if taken, err := Taken(n.Disk); !taken {
		t.Errorf("it runs, and is not said to have taken the new word: %v", err)
	}
}
