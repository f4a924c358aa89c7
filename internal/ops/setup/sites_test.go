package setup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// inSites returns a hosts file that lists its machines site by site, with so many in sites a, b and so on.
func inSites(counts ...int) (text string) {
	for i, n := range counts {
		site := string(rune('a' + i))
		text += machines(site, n, "site="+site)
	}
	return text
}

// join returns the roster that follows r once nodes are placed on hosts.
func join(t *testing.T, r *roster.Roster, nodes []roster.Node, hosts string) *roster.Roster {
	t.Helper()
	placed, err := Place(nodes, r.Servers(), mustParseHosts(t, hosts))
	if err != nil {
		t.Fatal(err)
	}
	next := r.Next()
	for _, n := range nodes {
		n.Address, n.Site = address(placed[n.Name].Name, 1), placed[n.Name].Site
		next.Put(n)
	}
	return next
}

// outlastsEachSite counts for itself, so as not to trust Stops.
func outlastsEachSite(r *roster.Roster) bool {
	for _, site := range r.Sites() {
		left := func(group []roster.Node) int {
			return len(slices.DeleteFunc(group, func(n roster.Node) bool { return n.Site == site }))
		}
		seats := slices.DeleteFunc(r.Certifiers(), func(n roster.Node) bool { return len(r.Checkers(n.Index)) > 0 && left(r.Checkers(n.Index)) == 0 })
		stopped := slices.ContainsFunc(r.Shards(), func(shard uint16) bool { return 2*left(r.Replicas(shard)) < len(r.Replicas(shard)) })
		if stopped || 2*left(r.Candidates()) < len(r.Candidates()) || left(seats) < 5 || left(r.Gateways()) == 0 {
			return false
		}
	}
	return true
}

func TestAnyFourSitesGetALayoutThatOutlastsEach(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		counts := make([]int, 4+random.IntN(3))
		for i := range counts {
			counts[i] = 1 + random.IntN(6)
		}
		hosts, shards := inSites(counts...), 1+random.IntN(12)
		r := new(roster.Roster)
		for step, nodes := range [][]roster.Node{
			append(roster.Members(shards, 3, 2+random.IntN(7)), roster.NewCheckers(random.IntN(3))...),
			roster.NewReplicas(uint16(shards), 0, 3), roster.NewReplicas(0, 3, 5), roster.NewReplicas(0, 5, 7),
		} {
			next := join(t, r, nodes, hosts)
			if err := CheckSites(r, next, false); err != nil || !outlastsEachSite(next) {
				t.Fatalf("seed %d, machines %v, step %d: %v", seed, counts, step, err)
			}
			r = next
		}
	}
}

func TestLeadersAndLoadAreEvenOverSites(t *testing.T) {
	hosts := inSites(3, 3, 3, 3)
	r := join(t, new(roster.Roster), roster.Members(4, 3, 8), hosts)
	for shard := uint16(4); shard < 24; shard++ {
		leaders, replicas := map[string]int{"a": 0, "b": 0, "c": 0, "d": 0}, map[string]int{}
		for _, n := range r.Aggregators() {
			replicas[n.Site]++
			if n.Index == int(n.Shard)%3 {
				leaders[n.Site]++
			}
		}
		gap := func(bySite map[string]int) int {
			counts := slices.Collect(maps.Values(bySite))
			return slices.Max(counts) - slices.Min(counts)
		}
		if gap(leaders) > 1 || gap(replicas) > 3 {
			t.Fatalf("with %d shards, the leaders lie %v and the replicas %v", shard, leaders, replicas)
		}
		r = join(t, r, roster.NewReplicas(shard, 0, 3), hosts)
	}
}

func TestInitRefusesAFragileLayoutAndWritesNothing(t *testing.T) {
	for want, hosts := range map[string]string{
		"3 sites cannot do":                      inSites(4, 4, 4),
		"losing site a would stop shard 1":       inSites(1, 1, 1, 1) + "x site=a aggregator-1-0\ny Site=A aggregator-1-2",
		"losing site a would stop the committee": inSites(1, 1, 1, 1) + "x site=a certifier-0 certifier-1 certifier-2",
		"losing site d would stop every gateway": inSites(1, 1, 1, 1) + "x site=d gateway-0 gateway-1",
	} {
		o := options(t)
		o.Shards, o.Gateways, o.Hosts = 2, 2, mustParseHosts(t, hosts)
		if _, err := Init(t.Context(), o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		if left, _ := os.ReadDir(o.Dir); len(left) > 0 {
			t.Errorf("%s: it left %v", want, left)
		}
		o.AllowFragile = true
		if operator, _ := made(t, o); len(SiteRisks(operator.Roster)) != 1 {
			t.Errorf("%s: once allowed, the risks are %q", want, SiteRisks(operator.Roster))
		}
	}
}

func TestAChangeMayMendALayoutButNotSpoilIt(t *testing.T) {
	pinned := "x site=a aggregator-1-0\ny site=a aggregator-1-1\nz site=a aggregator-1-2\nu site=b aggregator-2-0\nv site=c aggregator-2-1\nw site=d aggregator-2-2"
	r := join(t, new(roster.Roster), roster.Members(3, 3, 4), inSites(1, 1, 1, 1)+pinned)
	for _, c := range []struct{ node, host, refusal string }{
		{"aggregator-1-0", "new site=b", ""}, // shard 1 still depends on site a
		{"aggregator-2-0", "a0", ""},         // whose site the roster knows
		{"aggregator-2-0", "c0", "losing site c would stop shard 2"},
		{"aggregator-2-0", "new", "new has no site"},
		{"aggregator-2-0", "c0 site=a", "c0 is in site c"},
	} {
		n, _ := r.Node(c.node)
		err := CheckSites(r, join(t, r, []roster.Node{n}, c.host), false)
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s to %s: %v", c.node, c.host, err)
		}
	}
}

func TestBadSitesInAHostsFileAreNamed(t *testing.T) {
	for _, line := range []string{"m site=", "m site=a site=b", "m site=a/b", "m site = a"} {
		if _, err := ParseHosts("\n" + line); err == nil || !strings.Contains(err.Error(), "line 2") || !strings.Contains(err.Error(), "site") {
			t.Errorf("%q: %v", line, err)
		}
	}
}
