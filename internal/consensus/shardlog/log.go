// Package shardlog is a shard's replicated log: etcd's Raft, made safe on disks
// that go back in time by the claims and marks of package fence.
//
// Invariants:
//   - Only the marked prefix is committed. It never changes, and it is all that
//     the host can read.
//   - A replica enters a term as a candidate only with five grants, and peers
//     vote for it, or follow it, only on seeing them.
//   - Outside a leader, Raft's commit index is never above the mark. A follower
//     takes that only from the seats' own notes or a certified round, and a leader
//     that steps down is given a new Raft node.
//   - A peer's entry is stored only once the host has vetted it, and only if it agrees with the marks in its leader's grants.
//   - An entry is acknowledged only once it is synced, and its data is passed
//     on only if it matches the checksum that its leader gave it.
//
// Raft sees terms and indexes only. Data goes straight between messages and
// package wal, so Raft never copies it or waits for the disk.
//
// Its jobs, by file:
//
//	the host's side  host.go (calls in), tell.go (calls out), confirm.go
//	election         elect.go, terms.go, mandates.go, members.go
//	replication      lead.go, outbox.go, follow.go, vet.go, acks.go
//	leaders that lie links.go, proofs.go, trace.go
//	learners         learn.go (their side), pulls.go (a replica's)
//	disk and repair  disk.go, repair.go, unmarked.go
//	driving Raft     raft.go, storage.go
//
// A Log lives on its node's loop. Read and First may also be called from jobs.
package shardlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Dir is the folder of the log's files in a node's data folder.
const Dir = "log"

// Bounds.
const (
	MaxEntry    = wal.MaxEntry // the data of one entry
	maxRead     = 8 << 20      // what one Read returns
	maxUnmarked = 32 << 20     // proposals that wait for a mark
	maxBacklog  = 32 << 20     // entries that wait for this replica's disk
	maxTail     = 1 << 16      // entries kept for peers, however small
)

// tick is the period of all timers but the start of a campaign.
const tick = 50 * time.Millisecond

// Errors of Read and Trouble.
var (
	ErrCompacted   = wal.ErrCompacted
	ErrLost        = errors.New("the shard has lost every copy of a marked log entry: start each replica on its newest disk, or else run `keelstone recover`")
	ErrDiskShort   = errors.New("the disk is full or nearly so: free some space")
	ErrHeldTooLong = errors.New("the log has been held for the archive for as long as memory allows")
)

// Config is a log's settings. Zero sizes mean the defaults.
type Config struct {
	Shard        uint16
	Awaited      bool       // clients wait for its first leader, so the preferred replica gets no head start
	Vetter       Vetter     // nil takes peers' entries on trust
	SegmentBytes int64      // of one file; 64 MiB
	TailBytes    int64      // kept behind the host's synced cut, for lagging peers; 1 GiB
	HoldEntries  uint64     // kept for a Hold before new spends should be refused; 4 million, in 400 MB of memory
	CacheBytes   int64      // of recent entries kept in memory; 64 MiB
	Early        *wal.Early // what was read ahead of a switch of programs, if any

	// Committee returns the newest that the certified rounds name. If it is nil, only the roster has certifiers' keys.
	Committee func() proof.Committee
}

// Host is what the log serves. Its methods run on the loop, never inside a
// call that the host made, and may call the log.
type Host interface {
	// Marked says that Log.Marked rose.
	Marked()
	// Leading says that this replica leads, and an entry of its own term is
	// marked, so everything that earlier leaders committed is readable.
	Leading(term uint64)
	// Following ends a Leading. Unmarked proposals may or may not survive.
	Following()
	// Behind says, once a second, that no peer can supply the entries up to need.
	// The host copies and syncs a tree at a certified cut that reaches it, and
	// calls Restore.
	Behind(need proof.Position)
}

// Entry is a marked entry. Data is shared and read-only, and is nil in the
// entry that opens each term.
type Entry struct {
	proof.Position
	Data []byte
}

// Log is one replica of a shard's log.
type Log struct {
	env    loop.Env
	config Config
	host   Host
	self   int            // this replica's number
	names  []string       // of all replicas
	roster *roster.Roster // that names is from
	nonce  uint64         // of this start
	closed bool

	tickedAt, lateness time.Duration

	wal            *wal.Log
	readable       atomic.Uint64  // the marked index, for Read
	hostCut        proof.Position // the host's tree is synced up to here
	hold           uint64         // see Hold
	withheld       proof.Position // Raft is shown no entry up to here: see doWithout
	hostLacks      atomic.Uint64  // the index of the last entry that the host could not read
	certifiedTerm  uint64         // of the newest certified cut, which the log may not hold
	certifiedIndex uint64         // of the newest that it holds

	node     *raft.RawNode
	leader   int        // its replica number, or nobody
	commit   uint64     // Raft's commit index
	echo     uint64     // of the heartbeat that Raft is being given: see Confirm
	incoming wal.Entry  // the entry that Raft is being offered
	leading  *leadState // nil unless Raft leads
	learning *learning  // nil unless this is a learner's log
	pulling  uint8      // a bit for each learner whose Pull is being read

	election election
	mandates mandates
	proofs   []*fence.Proof // that the log has yet to reach, oldest first
	disk     diskState
	repair   repairState
	told     told
	signed   signedAck
	vetting  vetting
}

// Open recovers the replica's log and joins its shard. It does not campaign until SetEligible.
func Open(env loop.Env, config Config, host Host) (*Log, error) {
	l := &Log{env: env, config: config.withDefaults(), host: host, self: nobody, nonce: env.Rand().Uint64(), hold: math.MaxUint64}
	l.vetting = vetting{env: env, vetter: config.Vetter, accuse: l.accuse, jobEnded: l.vetJobEnded}
	l.roster = env.Roster()
	if l.roster.Archive != "" { // until the host says how much the archive has
		l.hold = 0
	}
	for _, n := range l.roster.Replicas(config.Shard) {
		l.names = append(l.names, n.Name)
		if n.Name == env.Name {
			l.self = n.Index
		}
	}
	if self, _ := roster.ParseName(env.Name); self.Role == roster.Learner {
		l.self, l.learning = outsider, new(learning)
	}
	if l.self == nobody || len(l.names)%2 == 0 {
		return nil, fmt.Errorf("%s must be one of an odd number of replicas of shard %d: check the roster", env.Name, config.Shard)
	}
	if err := l.openFiles(); err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	if err := l.wal.LostState(); err != nil {
		env.Log.Error("the log's state is damaged, so its entries may have to come from a peer", "error", err)
	}
	if l.wal.Hides() {
		env.Log.Warn("the log may go on past a block that cannot be read; trying that again until a leader sends the rest", "held", l.wal.Last())
	}
	l.dropVoidTerm()
	l.rebuild()
	l.settleLater()
	l.tickedAt = env.Elapsed()
	env.After(tick, l.tick)
	return l, nil
}

func (c Config) withDefaults() Config {
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 64<<20)
	c.TailBytes = cmp.Or(c.TailBytes, 1<<30)
	c.HoldEntries = cmp.Or(c.HoldEntries, 4_000_000)
	c.CacheBytes = cmp.Or(c.CacheBytes, 64<<20)
	return c
}

func (l *Log) openFiles() error {
	fs, err := disk.Sub(l.env.FS, Dir)
	if err != nil {
		return err
	}
	options := wal.Options{SegmentBytes: l.config.SegmentBytes, CacheBytes: l.config.CacheBytes, Early: l.config.Early}
	for i := 0; i < len(options.Seed); i += 8 {
		binary.BigEndian.PutUint64(options.Seed[i:], l.env.Rand().Uint64())
	}
	l.wal, err = wal.Open(fs, options)
	return err
}

// Handle takes a message, and reports whether it was the log's alone. It must
// also be given each *wire.Disconnected.
func (l *Log) Handle(from roster.Node, m any) bool {
	l.countNewcomers()
	if l.learning != nil {
		return l.handleAsLearner(from, m)
	}
	ownShard := from.Role == roster.Aggregator && from.Shard == l.config.Shard
	peer := ownShard && from.Index != l.self && from.Index < len(l.names)
	switch m := m.(type) {
	case *Signal, *Append, *Fetch, *Fetched, *fence.Proof, *TraceRequest, *Trace:
		if peer && !l.closed && !l.vetting.banned(from.Index) && !l.shutOut(from.Index, m) {
			l.fromPeer(from.Index, m)
		}
	case *Pull:
		if from.Shard == l.config.Shard && !l.closed {
			l.onPull(from, m)
		}
	case *fence.Granted, *fence.Noted, *fence.Heard, *fence.Refused, *fence.Pong, *fence.TailRequest:
		if from.Role == roster.Certifier && !l.closed {
			l.fromCertifier(from, m)
		}
	case *wire.Disconnected:
		if peer && !l.closed {
			l.disconnected(from.Index)
			l.settle()
		}
		return false
	default:
		return false
	}
	l.settle()
	return true
}

func (l *Log) fromPeer(peer int, m any) {
	switch m := m.(type) {
	case *Signal:
		l.onSignal(peer, m)
	case *Append:
		if l.mandated(peer, m.Term) {
			l.vetAppend(peer, m)
		}
	case *fence.Proof:
		l.onProof(peer, m)
	case *TraceRequest:
		l.onTraceRequest(peer, m)
	case *Trace:
		l.onTrace(peer, m)
	case *Fetch:
		l.onFetch(peer, m)
	case *Fetched:
		l.vetting.add(peer, m.Data, func() { l.onFetched(peer, m) })
	}
}

// vetAppend drops an entry that was damaged on its way, for which its leader is not to blame.
func (l *Log) vetAppend(peer int, a *Append) {
	if len(a.Data) <= MaxEntry && disk.Checksum(0, a.Data) == a.Sum {
		l.vetting.add(peer, a.Data, func() { l.onAppend(peer, a) })
	}
}

func (l *Log) vetJobEnded() {
	if l.closed {
		return
	}
	for _, peer := range l.peers() {
		l.vetting.advance(peer)
	}
	l.settle()
}

func (l *Log) accuse(peer int, why error) {
	l.env.Log.Error("a peer sent a false log entry: it lies, or its memory is bad", "peer", l.names[peer], "error", why)
	if peer == l.leader {
		l.loseLeader("it sent a false entry")
	}
}

func (l *Log) fromCertifier(from roster.Node, m any) {
	switch m := m.(type) {
	case *fence.Granted:
		l.onGranted(from, m)
	case *fence.Noted:
		l.onNoted(from, m)
	case *fence.Heard:
		if l.leading != nil {
			l.leading.marker.AddHeard(from, m)
		}
	case *fence.Refused:
		l.onRefused(from.Index, m.By)
	case *fence.Pong:
		l.onPong(from.Index, m)
	case *fence.TailRequest:
		tail := &fence.Tail{Nonce: m.Nonce, Sent: m.Sent, Process: l.nonce, Term: l.wal.Term(), Last: l.wal.Last()}
		if c := l.election.campaign; c != nil && c.candidacy != nil { // grants may be on their way
			tail.Term = max(tail.Term, c.candidacy.Claim().Term)
		}
		l.env.Send(from.Name, tail)
	}
}

func (l *Log) tick() {
	if l.closed {
		return
	}
	now := l.env.Elapsed()
	l.lateness, l.tickedAt = max(now-l.tickedAt-tick, 0), now
	l.env.After(tick, l.tick)
	l.countNewcomers()
	switch {
	case l.learning != nil:
		l.tickLearner()
	case l.leading != nil:
		l.tickLeader()
	default:
		l.tickFollower()
	}
	if err := l.wal.Failed(); err != nil {
		l.fail(err)
		return
	}
	l.markFalsely()
	l.tickRepair()
	l.reread()
	l.tickDisk()
	l.settle()
}

func (l *Log) fail(err error) {
	_ = l.Close() // the node is stopping with a more useful error
	l.env.Fail(fmt.Errorf("%w; check the disk, then restart", err))
}

// Close leaves the shard and releases the files. Unsynced entries were never acknowledged.
func (l *Log) Close() error {
	if l.closed {
		return nil
	}
	l.closed = true
	l.stopLeading()
	return l.wal.Close()
}
