package check

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func init() {
	wire.Register[Brief]()
	wire.Register[Report]()
}

const (
	// ReportEvery is how often a checker tells its voter that it is alive.
	ReportEvery = 100 * time.Millisecond
	statusEvery = 250 * time.Millisecond
	// voterSilence is how long a checker counts as ready with no brief. It goes on
	// attesting for as long as its licence lasts, so a voter's restart costs nothing.
	voterSilence = 2 * time.Second
	// ReplicaSilence is how long a checker counts as ready with no probe from a shard that its voter hears.
	ReplicaSilence = 4 * time.Second
)

// Report tells a voter that one of its checkers is alive, and which key it attests with.
type Report struct {
	Key     proof.PublicKey
	Short   []uint16      // the shards that it has little room for, its own or not
	Stalled []uint16      // those whose spends wait for its disk
	Sync    time.Duration `cbor:",omitempty"` // see Checker.SyncTime
}

// Remote is a checker in a process of its own. Its methods are called on the loop.
type Remote struct {
	*Checker
	voter     string
	key       func() ed25519.PrivateKey
	briefedAt time.Duration            // zero until the first
	probedAt  map[uint16]time.Duration // when each shard last probed, or the briefs began to say that it would
}

// StartRemote starts a checker that is briefed over the network. key returns the key
// that it attests with, or nil while it has none. That is not the node's key, which
// the network's operator made.
func StartRemote(env loop.Env, cfg Config, key func() ed25519.PrivateKey) (*Remote, error) {
	self, _ := env.Roster().Node(env.Name)
	env.Loop, env.Key, env.FS = withLies(env.Loop), nil, disk.Guard(env.FS, env.Log)
	checker, err := Start(env, cfg)
	if err != nil {
		return nil, err
	}
	r := &Remote{Checker: checker, voter: roster.CertifierName(self.Seat()), key: key, probedAt: map[uint16]time.Duration{}}
	r.report()
	loop.Every(env, ReportEvery, r.report)
	loop.Every(env, statusEvery, r.sendStatus)
	return r, nil
}

// Handle implements loop.Handler.
func (r *Remote) Handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Probe:
		r.probedAt[from.Shard] = r.env.Elapsed()
		r.env.Send(from.Name, &wire.ProbeAnswer{Sent: m.Sent})
	case *Brief:
		if from.Name == r.voter {
			r.briefedAt = r.env.Elapsed()
			r.follow(*m)
		}
	case *wire.Ahead, *wire.SlicePart, *wire.Expect:
		if r.hasRoomFor(from.Shard) {
			r.Checker.Handle(from, m)
		} else {
			turnedAway.WithLabelValues("unassigned").Inc()
		}
	default:
		r.Checker.Handle(from, m)
	}
}

// hasRoomFor lets the shards outside its share take, between them, as much memory as one may.
// They need some, since a shard's leader can hear of a move before its new checker does.
func (r *Remote) hasRoomFor(shard uint16) bool {
	if r.expects(shard) {
		return true
	}
	held := 0
	for _, s := range r.shards {
		if !r.expects(s.id) {
			held += s.spendBytes + s.witnessBytes
		}
	}
	return held < r.cfg.SpendBytes+r.cfg.WitnessBytes
}

// expects reports whether a shard is in its share, or is one that a split is about to make, which no brief lists.
func (r *Remote) expects(shard uint16) bool {
	return slices.Contains(r.brief.Shards, shard) || slices.ContainsFunc(r.env.Roster().Splits, func(s roster.Split) bool { return s.Shard == shard })
}

// follow takes a brief. It attests only with the key that the brief licenses.
func (r *Remote) follow(b Brief) {
	r.env.Key = r.key()
	b.Attesting = b.Attesting && r.env.Key != nil && b.Licence != nil && b.Licence.Key == publicOf(r.env.Key)
	for _, shard := range b.Probing {
		if !slices.Contains(r.brief.Probing, shard) {
			r.probedAt[shard] = r.env.Elapsed()
		}
	}
	r.Brief(b)
	shardsGiven.Set(float64(len(b.Shards)))
}

func publicOf(key ed25519.PrivateKey) proof.PublicKey {
	return proof.PublicKey(key.Public().(ed25519.PublicKey))
}

func (r *Remote) report() {
	if key := r.key(); key != nil {
		stalled := slices.DeleteFunc(slices.Clone(r.brief.Shards), func(shard uint16) bool { return !r.Stalled(shard) })
		r.env.Send(r.voter, &Report{Key: publicOf(key), Short: r.shortShards(), Stalled: stalled, Sync: r.SyncTime()})
	}
}

func (r *Remote) duty() wire.Duty {
	switch {
	case r.briefedAt == 0 || r.env.Elapsed()-r.briefedAt > voterSilence:
		return wire.Unbriefed
	case !r.brief.Attesting:
		return wire.Unapproved
	}
	return wire.Checking
}

// linkTrouble names a shard that reaches its voter but not itself, if there is one.
func (r *Remote) linkTrouble() string {
	for _, shard := range r.brief.Probing {
		if r.briefedAt-r.probedAt[shard] > ReplicaSilence {
			return fmt.Sprintf("it hears no replica of shard %d: check its links", shard)
		}
	}
	return ""
}

// Status is what the checker tells the gateways and its node's probes. It is ready if it
// is licensed, hears its voter and the replicas, and has a sound disk. It may have no shards just now.
func (r *Remote) Status() wire.Status {
	duty, held := r.duty(), cmp.Or(r.DiskTrouble(), r.linkTrouble())
	return wire.Status{Ready: duty == wire.Checking && held == "", Held: held, Round: r.brief.Certified, Duty: duty, Shards: r.brief.Shards}
}

func (r *Remote) sendStatus() { loop.Broadcast(r.env, r.env.Roster().Gateways(), new(r.Status())) }
