package flow

import (
	"testing"
	"time"
)

func TestABacklogThatFillsTheRoomStopsAdmission(t *testing.T) {
	c := NewController(Limits{}, time.Second, new(Traffic))
	load := Load{RoundsLeft: DeadlineRounds, Room: minRoom, Backlog: minRoom - 1}
	if got := c.NoteLoad(load, time.Second); got != NoBottleneck {
		t.Fatalf("with room for one more, the bottleneck is %q", got)
	}
	load.Backlog++
	if got := c.NoteLoad(load, time.Second); got != MemoryShort {
		t.Fatalf("with no room, the bottleneck is %q", got)
	}
}
