// Package diagnosis turns what nodes report into problems, each with its cause and the next step.
// `keelstone status`, the explorer and the logs all show its words.
//
// One fault gives many nodes symptoms. So the rules run from the surest cause to the vaguest, and a
// node that one rule has blamed is left out of the later ones, along with all that is said of it:
//
//	absent.go    nodes that are not heard from, taken together by site, machine and shard
//	own.go       what a node has measured of itself, or says that it waits for
//	seats.go     what replicas and seats have found false or late in each other's work
//	links.go     what nodes have measured of each other
//	repairs.go   replicas that the seats are replacing, and spares
//	service.go   refusals, late rounds and the archive, unless a cause has been found
//
// margins.go then counts what is left, which decides how bad each problem is.
//
// It is a pure function, and no node acts on its result. A seat may lie, so it is believed only about itself.
package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// Facts is what one gateway knows.
type Facts struct {
	Roster  *roster.Roster
	Gateway string
	// Reports has the nodes that it hears, and itself, by name.
	Reports map[string]*Report
	// Shards are those of the newest round. Leaderless are those of them that have had no leader for some seconds.
	Shards, Leaderless []uint16
	Paused             bool
	Archive            Archive
	// DateLead is how far the newest round's date is ahead of the gateway's clock.
	DateLead time.Duration
}

// Report is what one node says.
type Report struct {
	wire.Status
	Symptoms []wire.Symptom
}

// Archive is the archive's state and what is wrong with it, as the API gives them.
type Archive struct {
	State, Detail string
	Slowest       uint16 // the shard that is furthest behind
}

// Severity is how bad a problem is.
type Severity string

// The severities. In this order their names sort worst first.
const (
	Critical Severity = "critical" // spends are refused or late now
	Warning  Severity = "warning"  // the network serves, with less to spare
)

// Problem is one cause of trouble.
type Problem struct {
	Kind     Kind
	Severity Severity
	// Nodes are those at fault. Shard and Site are set if it is about one.
	Nodes []string
	Shard *uint16
	Site  string
	// Cause, Effect and Next are sentences for a person. Effect may be empty.
	Cause, Effect, Next string
}

// Node names the node at fault, if there is just one, or one end of a link.
func (p Problem) Node() string {
	if len(p.Nodes) != 1 && p.Kind != LinkCut && p.Kind != LinkSlow {
		return ""
	}
	return p.Nodes[0]
}

// Diagnosis is the state of a network.
type Diagnosis struct {
	Problems []Problem // worst first
	Margins  []Margin

	roster  *roster.Roster
	reports map[string]*Report
	harm    map[string]harm
}

// examination is a diagnosis in the making.
type examination struct {
	Facts
	Diagnosis
	servers  []roster.Node
	hidden   map[string]bool // nodes that others hear, and this gateway does not
	promised []int           // the problems whose advice says that a spare will come
}

// Diagnose finds the problems.
func Diagnose(f Facts) Diagnosis {
	e := &examination{f, Diagnosis{roster: f.Roster, reports: f.Reports, harm: map[string]harm{}}, f.Roster.Servers(), map[string]bool{}, nil}
	if len(e.Shards) == 0 { // it has heard of no round
		e.Shards = f.Roster.Shards()
	}
	inTouch := !e.findIsolation()
	if inTouch {
		e.findOwn()
		e.findAbsent()
		e.findWaiting()
		e.findLiars()
		e.findLinks()
		e.findUnready()
	}
	e.countMargins()
	if inTouch {
		e.weigh()
		e.findRepairs()
		e.findService()
	}
	slices.SortStableFunc(e.Problems, func(a, b Problem) int {
		return cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(a.Kind.rank(), b.Kind.rank()))
	})
	return e.Diagnosis
}

// add records a problem, and what it does to its nodes.
func (e *examination) add(p Problem) {
	e.Problems = append(e.Problems, p.completed())
	for _, name := range p.Nodes {
		e.harm[name] = max(e.harm[name], kinds[p.Kind.rank()].harm)
	}
}

// completed fills in what follows from the kind and the nodes.
func (p Problem) completed() Problem {
	p.Severity, p.Next = cmp.Or(p.Severity, Warning), cmp.Or(p.Next, kinds[p.Kind.rank()].next)
	if n, _ := roster.ParseName(p.Node()); n.Role == roster.Aggregator {
		p.Shard = &n.Shard
	}
	p.Next = fill(fill(p.Next, "--site SITE", p.Site), "--node NODE", p.Node())
	if p.Shard != nil {
		p.Next = fill(p.Next, "--shard SHARD", fmt.Sprint(*p.Shard))
	}
	return p
}

// NameMachine puts a machine's name into a problem's advice. Anyone may ask a gateway
// for the status, so it gives no address, and leaves this to a caller who has the roster.
func NameMachine(advice, machine string) string { return fill(advice, "--machine HOST", machine) }

// fill gives a flag in some advice its value, in place of a word in capitals.
func fill(advice, flagAndWord, value string) string {
	flag, _, _ := strings.Cut(flagAndWord, " ")
	return strings.ReplaceAll(advice, flagAndWord, flag+" "+value)
}

// clear reports whether a node is heard, and not yet blamed.
func (e *examination) clear(name string) bool {
	return e.Reports[name] != nil && e.harm[name] == unharmed
}

// symptom returns a node's symptom of some kind about a peer, or about itself if that is empty.
func (e *examination) symptom(name string, kind wire.SymptomKind, peer string) (wire.Symptom, bool) {
	if r := e.Reports[name]; r != nil {
		for _, s := range r.Symptoms {
			if s.Kind == kind && s.Peer == peer {
				return s, true
			}
		}
	}
	return wire.Symptom{}, false
}

func (e *examination) has(name string, kind wire.SymptomKind) bool {
	_, has := e.symptom(name, kind, "")
	return has
}

func (e *examination) found(among ...Kind) bool {
	return slices.ContainsFunc(e.Problems, func(p Problem) bool { return slices.Contains(among, p.Kind) })
}

// namesOf names those of the nodes that keep chooses.
func namesOf(nodes []roster.Node, keep func(roster.Node) bool) (names []string) {
	for _, n := range nodes {
		if keep(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func anyNode(roster.Node) bool { return true }
