package flow

import "testing"

// At 135,000 a second, seven seconds' spends wait out a failure of three, and four seconds' are
// in overlays while certification takes three. One in thirty is costly.
func TestTwoGiBRideOutASpellAtThePeakUpTo330MLeaves(t *testing.T) {
	const memoryCap, rate, fences = 2 << 30, 135_000, 20 << 20
	const tree = 330_000_000 * 365 / 100
	room := RoomFor(memoryCap, tree+MemtableBytes(memoryCap, tree)+fences, 1<<40)
	if room.Backlog < 7*rate*(30+CostlyWeight)/30 || room.Overlays < 4*rate {
		t.Fatalf("there is room for %+v", room)
	}
}

func TestAFullReplicaStillBuildsWhatItHasAccepted(t *testing.T) {
	const memoryCap = 2 << 30
	if room := RoomFor(memoryCap, 1<<30, 0); room.Backlog != 0 || room.Overlays != RoomFor(memoryCap, 1<<30, 1<<40).Overlays {
		t.Errorf("with a full disk there is room for %+v", room)
	}
	if room := RoomFor(memoryCap, memoryCap, 1<<40); room.Backlog != 0 || room.Overlays < minRoom/2 {
		t.Errorf("with full memory there is room for %+v", room)
	}
}
