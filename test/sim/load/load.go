// Package load simulates the whole loop under load: clients, gateways, a shard and the
// committee, on machines whose processors and links are finite. Package sim asks
// whether answers are right. This one asks how many come, and how soon.
//
// The request machine, the gateway's admission and dispatcher, the replicas and the
// certifiers are the product's. One simulated spend stands for work.Scale real ones: it costs
// that much more, and build.go divides the product's counts to match. Time is not scaled.
// Rates in scenarios and reports are real ones.
//
// A scenario (scenarios.go) offers traffic, injects faults, and sets targets (targets.go).
// It follows from its seed alone. known.go lists the targets that are expected to fail.
package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/check"
	requests "keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/internal/shard"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/outline"
	"keelstone.example/keelstone/test/sim"
	"keelstone.example/keelstone/test/sim/load/work"
)

// Layout is the network that a scenario runs on. The zero value is one shard, three
// gateways, and a machine of eight cores and 25 Gbit/s for each node.
type Layout struct {
	Shards, Gateways int
	// SharedCores, if set, puts every node on one machine with so many.
	SharedCores                float64
	ReplicaCores, GatewayCores float64
	GatewayMbit                float64
	Round, CertifyDelay        time.Duration
	// Spare is the memory that a replica's cap leaves beside its tree. Zero is no cap.
	Spare int64
	// Impatient is the share of wallets that ask about an accepted spend whose proof is late.
	Impatient float64
	// Stubborn is the share that poll or retry on every whole second until they have a proof, even if they were refused.
	Stubborn float64
	// Archive gives the network one, so that seats sync each step's spends before they attest it.
	Archive bool
}

func (l *Layout) gatewayCount() int { return cmp.Or(l.Gateways, 3) }

// Report is what a scenario came to.
type Report struct {
	Figures []string // every target, with what was measured
	Missed  []string
	Trace   uint64
}

type run struct {
	*simloop.World
	Layout
	log     io.Writer
	dice    *rand.Rand // for the scenario and its traffic, which then stay the same when the product changes
	genesis genesis.Generated
	bucket  buckettest.Memory
	report  Report

	machines  []*machine
	shared    *resource // the processor, with SharedCores
	gateways  []*gateway
	clients   []*client
	attackers []*client
	sent      requests.Sent // as among the streams of one Client
	offered   traffic
	failing   bool // certification is
	switching bool // other programs are about to take over

	requests  []*request // oldest first
	certified []*request
	leaders   map[uint16]leader
	moves     []time.Duration // when a shard's lead passed to another replica
	judges    []func()        // run once every request has ended
}

type leader struct {
	*machine
	term uint64
}

// Run runs one scenario. Only one may run at a time in a process, and only in the scaled build.
// A scenario that sets no length for its rounds gets round, or a second if that is zero.
func Run(name string, seed uint64, round time.Duration, log io.Writer) (Report, error) {
	i := slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == name })
	if i < 0 {
		return Report{}, fmt.Errorf("no scenario is called %q", name)
	}
	r := &run{
		Layout: Scenarios[i].layout, log: log, dice: rand.New(rand.NewPCG(seed, 0x6c6f6164)),
		genesis: genesis.Generated{Leaves: 20_000, Seed: seed}, leaders: map[uint16]leader{},
	}
	r.Round = cmp.Or(r.Round, round)
	r.World = simloop.New(seed, simloop.Options{
		RoundLength: r.Round, Shards: r.Shards, Gateways: r.gatewayCount(), Roots: sim.GenesisRoots(r.genesis), Leaves: r.genesis.Leaves, Log: log,
	})
	r.Latency = simloop.Span{Min: 100 * time.Microsecond, Max: 300 * time.Microsecond}
	r.Hook = func(p *simloop.Packet) {
		from := r.machineOf(p.From)
		p.Delay = from.away
		if _, answers := p.Message.(*wire.Answers); answers {
			p.Delay += from.toGateways
		}
	}
	if r.Archive {
		r.Roster.Archive = "memory"
		_, _ = archive.Claim(context.Background(), &r.bucket, r.Network.ID) // an empty bucket refuses nothing
	}
	r.startMachines()
	r.startTraffic()
	if log != nil {
		r.logSeconds()
	}
	r.Run(3 * time.Second)
	Scenarios[i].play(r)
	r.offered = traffic{}
	for slices.ContainsFunc(r.requests, func(q *request) bool { return q.ended == 0 }) {
		r.Run(200 * time.Millisecond)
	}
	for _, judge := range r.judges {
		judge()
	}
	r.report.Trace = r.Trace()
	return r.report, r.Err()
}

func (r *run) startMachines() {
	r.shared, r.gateways = &resource{world: r.World, capacity: r.SharedCores}, make([]*gateway, r.gatewayCount())
	for _, id := range r.Roster.Nodes {
		if id.Role != roster.Operator {
			r.addMachine(id)
		}
	}
	for _, m := range r.machines {
		m.Restart()
	}
}

func (r *run) addMachine(id roster.Node) *machine {
	m := &machine{run: r, id: id, cpu: r.shared, link: &resource{world: r.World}, syncTime: 2 * time.Millisecond}
	var start simloop.Boot = startCertifier
	var cores, mbit float64
	switch id.Role { //nolint:exhaustive // there are no others here
	case roster.Aggregator:
		start, cores = m.startReplica, r.ReplicaCores
	case roster.Gateway:
		start, cores, mbit = m.startGateway, r.GatewayCores, r.GatewayMbit
	}
	if r.SharedCores == 0 {
		m.cpu = &resource{world: r.World, capacity: cmp.Or(cores, 8)}
	}
	m.setLink(cmp.Or(mbit, 25_000))
	m.freeze(false)
	m.Node = r.AddStopped(id.Name, func(env loop.Env) (loop.Handler, error) { return m.boot(env, start) })
	r.machines = append(r.machines, m)
	return m
}

func startCertifier(env loop.Env) (loop.Handler, error) {
	return certifier.Start(env, certifier.Config{Check: check.Config{Workers: 4}})
}

func (m *machine) startReplica(env loop.Env) (loop.Handler, error) {
	r := m.run
	var leaves genesis.Source
	if _, original := r.Genesis.Cut.Of(m.id.Shard); original {
		leaves = r.genesis
	}
	var early *outline.Early
	if m.heir {
		early = outline.NewEarly(env.FS, env.Shape)
	}
	return shard.Start(env, shard.Config{
		Genesis: r.Genesis, Leaves: leaves, MemoryCap: r.Spare, Early: early, Switching: func() bool { return r.switching },
		OpenBucket: func(string) (bucket.Bucket, error) { return &r.bucket, nil },
		Store:      leafstore.Options{MinMemtable: 1 << 14, BlockPages: 8, Workers: 1, Fillers: 1},
		Log:        shardlog.Config{SegmentBytes: 64 << 20 / work.Scale, TailBytes: 1 << 30 / work.Scale},
		Sequencer:  sequencer.Config{CertifyDelay: r.CertifyDelay, FailAttempt: func() bool { return r.failing }},
	})
}

func (r *run) machineOf(n *simloop.Node) *machine {
	return r.machines[slices.IndexFunc(r.machines, func(m *machine) bool { return m.Node == n })]
}

func (r *run) noteStatus(m *machine, status wire.Status) {
	m.status = status
	last := r.leaders[m.id.Shard]
	if !status.Leader || status.Term <= last.term {
		return
	}
	if last.machine != nil && last.machine != m {
		r.moves = append(r.moves, r.Elapsed())
	}
	r.leaders[m.id.Shard] = leader{m, status.Term}
}

func (r *run) between(low, high time.Duration) time.Duration {
	return low + time.Duration(r.dice.Int64N(int64(high-low)+1))
}

func (r *run) notef(format string, args ...any) {
	if r.log != nil {
		_, _ = fmt.Fprintf(r.log, "t=%v SIM %s\n", r.Elapsed(), fmt.Sprintf(format, args...))
	}
}

// logSeconds logs what became of the spends that ended in each second, and the cores in use.
func (r *run) logSeconds() {
	used := map[*resource]float64{}
	var each func()
	each = func() {
		outcomes, cores := map[string]int{}, ""
		var longest time.Duration
		for _, q := range r.requests {
			if q.ended <= max(r.Elapsed()-time.Second, 0) {
				continue
			}
			outcome := fmt.Sprint(q.kind, strings.TrimPrefix(q.outcome.String(), "OUTCOME"))
			if q.outcome == refused {
				outcome += fmt.Sprintf("(%.12s)", q.lastWord)
			}
			if outcomes[outcome] += work.Scale; q.kind == newSpend {
				longest = max(longest, q.ended-q.born)
			}
		}
		for _, m := range r.machines {
			if m.cpu.used > used[m.cpu] {
				cores += fmt.Sprintf(" %.1f", m.cpu.used-used[m.cpu])
				used[m.cpu] = m.cpu.used
			}
		}
		r.notef("offered %.0f %v longest %v cores%s", r.offered.spends, outcomes, longest.Round(time.Millisecond), cores)
		r.After(time.Second, each)
	}
	r.After(time.Second, each)
}
