package reads

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

func TestTheArchiveIsNotCurrentBeforeAnyShardHasReported(t *testing.T) {
	if status := sumUpArchive("", 0, nil, nil, time.Second); status.State != "unknown" {
		t.Errorf("the archive is called %q", status.State)
	}
}

func TestOneReplicaThatKnowsOfAHoleOutweighsOneThatDoesNot(t *testing.T) {
	unaware := wire.Archived{Round: 100, Based: true}
	for want, known := range map[string][2]wire.Archived{
		"current": {unaware, {}},
		"copying": {unaware, {Round: 100, Baseless: 1}},
		"damaged": {unaware, {Hole: "it is missing"}},
		"lagging": {{Round: 80, Based: true}, {}},
	} {
		var replicas []netview.Report
		for i, archived := range known {
			replicas = append(replicas, netview.Report{Node: roster.NewNode(roster.Aggregator, 0, i), Status: wire.Status{Archived: archived}})
		}
		if status := sumUpArchive("", 100, proof.EvenCut(1), replicas, time.Second); status.State != want {
			t.Errorf("with %+v the archive is %s, want %s", known, status.State, want)
		}
	}
}

func TestAReportOfTheOldPlaceDoesNotMakeTheNewOneCurrent(t *testing.T) {
	old := wire.Status{Archived: wire.Archived{Place: "old", Round: 2, Based: true}}
	replicas := []netview.Report{{Node: roster.NewNode(roster.Aggregator, 0, 0), Status: old}}
	for place, want := range map[string]string{"old": "current", "new": "copying"} {
		if status := sumUpArchive(place, 2, proof.EvenCut(1), replicas, time.Second); status.State != want {
			t.Errorf("the %s archive is %s, want %s", place, status.State, want)
		}
	}
}

func TestAShardThatIsLostDoesNotMakeTheArchiveLag(t *testing.T) {
	replicas := []netview.Report{{Node: roster.NewNode(roster.Aggregator, 0, 0), Status: wire.Status{Archived: wire.Archived{Round: 500, Based: true}}}}
	if status := sumUpArchive("", 500, proof.EvenCut(2), replicas, time.Second); status.State != "unknown" {
		t.Errorf("the archive is %s: %s", status.State, status.Detail)
	}
}

// After a full stop a replica waits for the other nodes, and then starts, before it reads the archive.
func TestAnArchiveThatNobodyHasReadYetDoesNotLag(t *testing.T) {
	for _, c := range []struct {
		told wire.Archived
		want string
	}{
		{wire.Archived{}, "unknown"},
		{wire.Archived{Place: "here", Unread: true}, "unknown"},
		{wire.Archived{Place: "here", Unread: true, Hole: "it has gone back"}, "damaged"},
		{wire.Archived{Place: "here"}, "lagging"}, // it has been read, and is empty
	} {
		replicas := []netview.Report{{Node: roster.NewNode(roster.Aggregator, 0, 0), Status: wire.Status{Archived: c.told}}}
		if status := sumUpArchive("here", 500, proof.EvenCut(1), replicas, time.Second); status.State != c.want {
			t.Errorf("with %+v the archive is %s, want %s: %s", c.told, status.State, c.want, status.Detail)
		}
	}
}

// After a split, a replica may be a candidate here before it reads any round back.
func TestTheArchiveLagsIfOnlyItsRoundsDo(t *testing.T) {
	for _, justChosen := range []bool{false, true} {
		var replicas []netview.Report
		for i, round := range []uint64{400, 500} {
			known := wire.Archived{Round: round, OfRounds: i == 0, Based: true}
			replicas = append(replicas, netview.Report{Node: roster.NewNode(roster.Aggregator, 0, i), Status: wire.Status{Archived: known}})
		}
		holdToRounds("", replicas, func(name string) bool { return justChosen || name == replicas[0].Node.Name })
		if status := sumUpArchive("", 500, proof.EvenCut(1), replicas, time.Second); status.State != "lagging" {
			t.Errorf("with the second just chosen %v, the archive is %s", justChosen, status.State)
		}
	}
}
