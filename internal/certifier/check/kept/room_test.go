package kept

import "testing"

// Another program fills the disk until the shard holds more than is free. Its leader had no warning.
func TestAcceptedSpendsKeepTheirRoomWhileTheDiskHasPlenty(t *testing.T) {
	s := newSeat(t, 1)
	held := &s.slices.shard(0).bytes
	*held = 2 << 30
	for _, free := range []int64{4 << 30, 1 << 30} {
		s.node.Disk.SetFree(free)
		s.slices.Tick()
	}
	if !s.slices.Short(0) || !s.keep(1) {
		t.Fatal("the shard must take no new spends, and have its accepted ones kept")
	}
	*held += shortRoom
	if s.slices.Tick(); s.keep(2) {
		t.Fatal("a shard that goes on sending spends has no bound")
	}
}

func nothingStashed(uint16) int64 { return 0 }
