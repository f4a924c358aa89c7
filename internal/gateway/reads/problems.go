package reads

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/diagnosis"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/vitals"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/netview"
)

// reviewEvery is how often a gateway looks for problems unasked, for its log and its metrics.
const reviewEvery = 2 * time.Second

// maxStopped bounds the names in one question about stopping.
const maxStopped = 100

// symptomsLife lets one message of symptoms be lost.
const symptomsLife = vitals.Every * 5 / 2

var (
	problemCount = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "keelstone_gateway_problems", Help: "The problems that `keelstone status` shows.",
	}, []string{"severity"})
	spareReplicas = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "keelstone_gateway_spare_replicas", Help: "How many more replicas a shard can lose. Negative if it has lost too many.",
	}, []string{"shard"})
)

// complaints keeps the symptoms that each node last sent.
type complaints struct {
	mu     sync.Mutex
	byNode map[string]complaint
}

type complaint struct {
	symptoms []wire.Symptom
	at       clock.Instant
}

// HearSymptoms takes a node's symptoms.
func (s *Service) HearSymptoms(from roster.Node, m *wire.Symptoms) {
	symptoms := slices.Clone(m.List[:min(len(m.List), wire.MaxSymptoms)])
	for i := range symptoms {
		symptoms[i].Detail = printable(symptoms[i].Detail, longestReason)
	}
	s.complaints.mu.Lock()
	defer s.complaints.mu.Unlock()
	s.complaints.byNode[from.Name] = complaint{symptoms, clock.Now()}
}

func (s *Service) live() map[string]netview.Report {
	reports := s.config.View.Nodes.Live(func(*netview.Report) bool { return true })
	live := make(map[string]netview.Report, len(reports))
	for _, r := range reports {
		live[r.Node.Name] = r
	}
	return live
}

// Unheard lists the other nodes from which no status comes.
func (s *Service) Unheard() []roster.Node {
	heard := map[string]bool{s.config.Name: true}
	for _, r := range s.config.View.Nodes.Live(func(*netview.Report) bool { return true }) {
		heard[r.Node.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(s.config.Roster().Servers()), func(n roster.Node) bool { return heard[n.Name] })
}

// diagnosed is the last diagnosis. Anyone may ask for one, so it serves for twenty times as long as it took.
type diagnosed struct {
	mu    sync.Mutex
	last  diagnosis.Diagnosis
	until clock.Instant
}

func (s *Service) diagnose() diagnosis.Diagnosis {
	d := &s.diagnosed
	d.mu.Lock()
	defer d.mu.Unlock()
	if began := clock.Now(); d.until == 0 || began >= d.until {
		d.last = diagnosis.Diagnose(s.facts())
		d.until = began + min(20*(clock.Now()-began), reviewEvery)
	}
	return d.last
}

func (s *Service) facts() diagnosis.Facts {
	t := s.config.View.Chain.Tip()
	archive := s.archiveStatus(t)
	f := diagnosis.Facts{
		Roster: s.config.Roster(), Gateway: s.config.Name, Reports: map[string]*diagnosis.Report{},
		Leaderless: *s.leaderless.Load(), Paused: s.config.View.Chain.Paused(),
		Archive: diagnosis.Archive{State: archive.State, Detail: printable(archive.Detail, longestReason), Slowest: uint16(archive.GetShard())},
	}
	if t.Newest.Round() > 0 { // no certifier has dated the genesis
		f.DateLead = time.Until(time.UnixMilli(t.Newest.Header().Time))
	}
	for _, span := range t.Cut {
		f.Shards = append(f.Shards, span.Shard)
	}
	for name, r := range s.live() {
		r.Held, r.Doing = printable(r.Held, longestReason), printable(r.Doing, longestReason)
		f.Reports[name] = &diagnosis.Report{Status: r.Status}
	}
	s.complaints.addTo(f.Reports)
	f.Reports[s.config.Name] = &diagnosis.Report{Status: wire.Status{Ready: s.config.Ready()}, Symptoms: s.config.Symptoms()}
	return f
}

// addTo gives the reports their symptoms. A node whose loop hangs sends no status, and gets a report for them.
func (c *complaints) addTo(reports map[string]*diagnosis.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, said := range c.byNode {
		switch {
		case clock.Now()-said.at > symptomsLife:
			delete(c.byNode, name)
		case reports[name] != nil:
			reports[name].Symptoms = said.symptoms
		case slices.ContainsFunc(said.symptoms, func(s wire.Symptom) bool { return s.Kind == wire.Stuck }):
			reports[name] = &diagnosis.Report{Symptoms: said.symptoms}
		}
	}
}

// ReviewProblems logs the problems that begin and end, and sets the metrics, until ctx ends.
func (s *Service) ReviewProblems(ctx context.Context) {
	if s.config.Symptoms == nil {
		return
	}
	book := diagnosis.Logbook{Patience: reviewEvery / 2} // so it takes two reviews
	for range loop.Ticks(ctx, reviewEvery) {
		s.review(&book)
	}
}

func (s *Service) review(book *diagnosis.Logbook) {
	d := s.diagnose()
	book.Note(s.config.Log, d.Problems)
	counts := map[diagnosis.Severity]float64{diagnosis.Critical: 0, diagnosis.Warning: 0}
	for _, p := range d.Problems {
		counts[p.Severity]++
	}
	for severity, count := range counts {
		problemCount.WithLabelValues(string(severity)).Set(count)
	}
	for _, m := range d.Margins {
		if m.Group == diagnosis.Shard {
			spareReplicas.WithLabelValues(strconv.Itoa(int(m.Shard))).Set(float64(m.Spare()))
		}
	}
}

// addDiagnosis adds what a request asks for. Wallets ask for the status too, and need none.
func (s *Service) addDiagnosis(r *pb.StatusRequest, into *pb.StatusResponse) error {
	if !r.GetDiagnose() && len(r.GetCanStop()) == 0 || s.config.Symptoms == nil {
		return nil
	}
	if len(r.CanStop) > maxStopped {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("name at most %d nodes, machines and sites", maxStopped))
	}
	d := s.diagnose()
	encodeDiagnosis(d, into)
	if len(r.CanStop) == 0 {
		return nil
	}
	stop, err := d.CanStop(r.CanStop)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	into.Stop = &pb.Stop{Safe: len(stop.Obstacles) == 0, Nodes: stop.Nodes, Obstacles: stop.Obstacles}
	return nil
}

func encodeDiagnosis(d diagnosis.Diagnosis, into *pb.StatusResponse) {
	for _, p := range d.Problems {
		problem := &pb.Problem{
			Kind: string(p.Kind), Severity: string(p.Severity), Node: p.Node(), Nodes: p.Nodes, Site: p.Site,
			Cause: p.Cause, Effect: p.Effect, Next: p.Next,
		}
		if p.Shard != nil {
			problem.Shard = new(uint32(*p.Shard))
		}
		into.Problems = append(into.Problems, problem)
	}
	for _, m := range d.Margins {
		margin := &pb.Margin{Group: string(m.Group), Members: uint32(m.Members), Working: uint32(m.Working), Slow: uint32(m.Slow), Spare: int32(m.Spare())}
		if m.Group == diagnosis.Shard {
			margin.Shard = new(uint32(m.Shard))
		}
		into.Margins = append(into.Margins, margin)
	}
}
