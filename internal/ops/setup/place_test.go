package setup

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// machines returns the lines of a hosts file for n machines that take these roles.
func machines(prefix string, n int, roles string) string {
	var text strings.Builder
	for i := range n {
		fmt.Fprintf(&text, "%s%d %s\n", prefix, i, roles)
	}
	return text.String()
}

func TestDefaultSizesSuitTheMachines(t *testing.T) {
	const pinned = "a aggregator-0-0\nb aggregator-0-1\nc aggregator-0-2\n"
	others := machines("o", 2, "certifier gateway")
	for _, c := range []struct {
		name, hosts string
		given       Options
		want        [3]int // replicas of shards 0 and 1, and gateways
	}{
		{"local", "", Options{}, [3]int{3, 3, 1}},
		{"local, asked", "", Options{SequencerReplicas: 5}, [3]int{5, 3, 1}},
		{"four machines", machines("m", 4, ""), Options{}, [3]int{3, 3, 3}},
		{"five machines", machines("m", 5, ""), Options{}, [3]int{5, 3, 3}},
		{"sizes given", machines("m", 9, ""), Options{Replicas: 3, Gateways: 1}, [3]int{3, 3, 1}},
		{"four for replicas", machines("m", 4, "aggregator") + others, Options{}, [3]int{3, 3, 1}},
		{"two for gateways", machines("m", 7, "aggregator certifier") + machines("e", 2, "gateway"), Options{}, [3]int{5, 3, 2}},
		{"four for gateways", machines("m", 7, "") + machines("e", 4, "gateway"), Options{}, [3]int{5, 3, 4}},
		{"three named and one", pinned + machines("m", 1, "aggregator") + others, Options{}, [3]int{3, 3, 1}},
		{"three named and two", pinned + machines("m", 2, "aggregator") + others, Options{}, [3]int{5, 3, 1}},
	} {
		o := options(t)
		o.Shards, o.Replicas, o.SequencerReplicas, o.Gateways = 2, c.given.Replicas, c.given.SequencerReplicas, c.given.Gateways
		if c.hosts != "" {
			o.Hosts = mustParseHosts(t, c.hosts)
		}
		operator, _ := made(t, o)
		r := operator.Roster
		if got := [3]int{len(r.Replicas(0)), len(r.Replicas(1)), len(r.Gateways())}; got != c.want {
			t.Errorf("%s: sizes %v, want %v", c.name, got, c.want)
		}
	}
}

func TestNoTwoOfSevenMachinesStopADefaultNetwork(t *testing.T) {
	o := options(t)
	o.Shards, o.Replicas, o.Gateways, o.Hosts = 4, 0, 0, mustParseHosts(t, machines("m", 7, ""))
	operator, _ := made(t, o)
	r := operator.Roster
	for _, a := range o.Hosts {
		for _, b := range o.Hosts {
			left := func(group []roster.Node) int {
				return len(slices.DeleteFunc(group, func(n roster.Node) bool { return HostOf(n) == a.Name || HostOf(n) == b.Name }))
			}
			if left(r.Certifiers()) < 5 || left(r.Candidates()) < 4 || left(r.Gateways()) < 1 {
				t.Errorf("losing %s and %s stops the network", a.Name, b.Name)
			}
		}
	}
	if risks := Risks(r); risks != nil {
		t.Error(risks)
	}
}

func TestRisksNameTheMachines(t *testing.T) {
	o := options(t)
	o.Shards = 2
	o.Hosts = mustParseHosts(t, `
		a certifier-0 certifier-1 aggregator-0-0
		b certifier-2 aggregator-0-1 gateway-0
		c certifier-3 aggregator-0-2
		d certifier-4 aggregator-1-0 aggregator-1-1
		e certifier-5 aggregator-1-2
		f certifier-6`)
	operator, _ := made(t, o)
	want := []string{
		"losing a and b together would stop the committee",
		"losing b alone would stop every gateway",
		"losing a and b together would stop the sequencer",
		"losing d alone would stop shard 1",
	}
	if got := Risks(operator.Roster); !slices.Equal(got, want) {
		t.Errorf("risks are %q", got)
	}
}

func TestNewReplicasAvoidTheirShardsMachines(t *testing.T) {
	o := options(t)
	o.Hosts = mustParseHosts(t, machines("m", 3, "aggregator")+machines("busy", 2, "certifier gateway"))
	operator, _ := made(t, o)
	hosts := mustParseHosts(t, machines("m", 3, "")+machines("busy", 2, ""))
	placed, err := Place(roster.NewReplicas(0, 3, 5), operator.Roster.Servers(), hosts)
	if err != nil {
		t.Fatal(err)
	}
	got := []string{placed["aggregator-0-3"].Name, placed["aggregator-0-4"].Name}
	slices.Sort(got)
	if !slices.Equal(got, []string{"busy0", "busy1"}) {
		t.Errorf("the new replicas are on %v", got)
	}
}

func TestRisksCountASeatsCheckers(t *testing.T) {
	for count, want := range map[int]string{3: "losing k0 alone would stop the committee", 6: "together would stop the committee", 7: ""} {
		o := options(t)
		o.Checkers, o.Gateways = 1, 3
		o.Hosts = mustParseHosts(t, machines("c", 7, "certifier")+machines("k", count, "checker")+machines("a", 3, "aggregator gateway"))
		operator, _ := made(t, o)
		got := slices.DeleteFunc(Risks(operator.Roster), func(risk string) bool { return !strings.Contains(risk, "committee") })
		if len(got) != min(len(want), 1) || !strings.Contains(strings.Join(got, ""), want) {
			t.Errorf("with %d machines for checkers, the risks are %q", count, got)
		}
	}
}

func TestRisksCountTheSequencersCandidates(t *testing.T) {
	o := options(t)
	o.Shards, o.Hosts = 3, mustParseHosts(t, machines("c", 7, "certifier gateway")+machines("a", 3, "aggregator"))
	operator, _ := made(t, o)
	if got := Risks(operator.Roster); !slices.Contains(got, "losing a0 and a1 together would stop the sequencer") {
		t.Errorf("risks are %q", got)
	}
}
