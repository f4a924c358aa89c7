// Package rounds follows the certified rounds for one replica. It learns them
// from anyone, stores in order those that package trust believes, and serves them to others.
//
// It also knows whether those are all the rounds that there are. A disk may be
// old and a process may have been held up, so only the committee can say that:
// see [Keeper.Polled].
package rounds

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Dir is the folder of the stored rounds in a replica's data folder.
const Dir = "history"

// MaxLag is how many rounds a replica may be behind and still answer: two seconds, and less than a spend has.
func MaxLag(n *proof.Network) uint64 { return min(n.Rounds(2*time.Second), wire.DeadlineRounds-2) }

// Config is what a Keeper needs of its host.
type Config struct {
	Genesis chain.Block
	// TickEvery is how often the host calls Tick.
	TickEvery time.Duration
	// Changed is called whenever rounds have been verified or stored.
	Changed func()
	// Damaged is called for each stored round that must be fetched again.
	Damaged func()
}

// Keeper is one replica's certified rounds. It lives on the loop.
type Keeper struct {
	env     loop.Env
	cfg     Config
	history *history.Store
	judge   *trust.Judge

	latest    chain.Round   // the newest stored
	heardOf   uint64        // the newest verified, stored or not
	heardCut  proof.Cut     // of that round
	learnedAt time.Duration // when latest last rose; 0 if it has not
	// announcedAt is when a round last came unasked.
	announcedAt time.Duration

	glanced  uint64 // see Newest
	glancing bool

	resumedUntil time.Duration // see Resumed

	poll       poll
	everPolled bool
	tickedAt   time.Duration

	inbox
	undecided    []chain.Round // have valid votes, and wait for something to vouch for them
	unsaved      []candidate   // verified, but after a gap or a full disk; nobody else may have them
	storing      bool
	storingSince time.Duration
	damaged      []uint64 // stored rounds to fetch again, in order
	rootless     []uint64 // see SeekRoots
	turn         int      // which peer to ask next
	window       window
	serving      int // reads for others that are running
}

// Open reads the stored rounds, and asks the committee how many there are.
func Open(env loop.Env, cfg Config) (*Keeper, error) {
	files, err := disk.Sub(env.FS, Dir)
	if err != nil {
		return nil, err
	}
	stored, err := history.Open(files, cfg.Genesis)
	if err != nil {
		return nil, err
	}
	k := &Keeper{
		env: env, cfg: cfg, history: stored, judge: trust.ForNode(env),
		latest: stored.Latest(), tickedAt: env.Elapsed(),
	}
	if err := k.judge.Adopt(stored.Handovers()); err != nil {
		return nil, errors.Join(err, stored.Close())
	}
	k.heardOf, k.heardCut, k.window.had = k.Number(), k.latest.Cut, k.Number()
	// Only the wall clock spans a restart. If it is wrong, some spends are refused or wait, and none is lost.
	// A round is dated at its close, which a change of sequencer can put seconds before its certificate.
	if pause := PausedAfter(env.Network.RoundLength); k.Number() > 0 && env.Now().Sub(time.UnixMilli(k.latest.Header.Time)).Abs() < 2*pause {
		k.resumedUntil = env.Elapsed() + pause
	}
	k.startPoll()
	k.Tick()
	return k, nil
}

// Latest returns the newest stored round.
func (k *Keeper) Latest() chain.Round { return k.latest }

// Stored is Latest for a job.
func (k *Keeper) Stored() chain.Round { return k.history.Latest() }

// Number returns the number of the newest stored round.
func (k *Keeper) Number() uint64 { return k.latest.Header.Round }

// HeardOf returns the number of the newest verified round, stored or not.
func (k *Keeper) HeardOf() uint64 { return k.heardOf }

// CertifiedCut returns the cut of the newest verified round, stored or not. known is
// false until five certifiers have said which that is, once since the start.
func (k *Keeper) CertifiedCut() (cut proof.Cut, known bool) {
	k.everPolled = k.everPolled || k.Polled()
	return k.heardCut, k.everPolled
}

// Age returns the time since a round was last stored.
func (k *Keeper) Age() time.Duration { return k.env.Elapsed() - k.learnedAt }

// StoringFor returns how long the rounds that are being stored have taken so far.
func (k *Keeper) StoringFor() time.Duration {
	if !k.storing {
		return 0
	}
	return k.env.Elapsed() - k.storingSince
}

// Get reads a stored round, which is thin if it is old. Call it from a job.
func (k *Keeper) Get(number uint64) (chain.Round, error) { return k.history.Get(number) }

// Checkpoint is Get for a caller that needs only the header and certificate.
func (k *Keeper) Checkpoint(number uint64) (proof.Checkpoint, error) {
	return k.history.Checkpoint(number)
}

// First returns the first round from low to high of which reached is true, or else
// high. Once true, reached must stay so for later rounds. Call it from a job.
func (k *Keeper) First(low uint64, high chain.Round, reached func(chain.Round) bool) (chain.Round, error) {
	found := high
	var failed error
	sort.Search(int(high.Header.Round-low), func(i int) bool {
		round, err := k.Get(low + uint64(i))
		failed = cmp.Or(failed, err)
		if err != nil || !reached(round) {
			return false
		}
		found = round
		return true
	})
	return found, failed
}

// Handovers returns the last round of each finished epoch.
func (k *Keeper) Handovers() []proof.Handover {
	handovers, epoch := k.history.Handovers(), int(k.latest.NextEpoch())
	if len(handovers) < epoch { // a stored one is damaged, but the certifiers have them all
		handovers = k.judge.Handovers()
		handovers = slices.Clip(handovers[:min(len(handovers), epoch)])
	}
	return handovers
}

// Judge returns what decides which rounds this replica believes.
func (k *Keeper) Judge() *trust.Judge { return k.judge }

// Complete reports whether the stored rounds are all that the committee knew
// of, but for those that are still arriving.
func (k *Keeper) Complete() bool { return k.Polled() && k.Number()+MaxLag(k.env.Network) >= k.heardOf }

// Paused reports whether, for all that this replica can tell, rounds are not being certified.
func (k *Keeper) Paused() bool {
	return !k.Complete() || k.learnedAt == 0 || k.Age() >= PausedAfter(k.env.Network.RoundLength)
}

// Resumed reports whether the replica has restarted so soon after a round, and so lately, that
// it has no sign of a pause. That it has stored no round since then means nothing yet.
func (k *Keeper) Resumed() bool { return k.Complete() && k.env.Elapsed() < k.resumedUntil }

// Stopped reports whether a pause has lasted twice as long as it takes to count as one, or began before this process did.
func (k *Keeper) Stopped() bool {
	if k.learnedAt == 0 {
		return k.env.Elapsed() >= k.resumedUntil
	}
	return k.Age() >= 2*PausedAfter(k.env.Network.RoundLength)
}

// PausedAfter is how long with no new round counts as a pause: five rounds, and
// at least five seconds.
func PausedAfter(roundLength time.Duration) time.Duration { return 5 * max(time.Second, roundLength) }

// MaxLagTime is MaxLag as a time.
func MaxLagTime(n *proof.Network) time.Duration { return time.Duration(MaxLag(n)) * n.RoundLength }

// OutOfRoom reports whether the next round is here, and found no room on the disk.
func (k *Keeper) OutOfRoom() bool {
	return len(k.unsaved) > 0 && k.unsaved[0].Header.Round == k.Number()+1
}

// Tick asks again for whatever is missing.
func (k *Keeper) Tick() {
	k.noteTick()
	if k.OutOfRoom() {
		k.Learn(k.unsaved[0].Round)
	}
	k.askForMissing()
	k.reviewDamage()
	k.fetchDamaged()
}

func (k *Keeper) askForMissing() {
	quiet := k.learnedAt == 0 || k.Age() > k.overdueAfter()
	if quiet || !k.Polled() {
		k.askCertifiers()
	}
	k.judge.AskSeats(k.env)
	k.turn++
	k.resizeWindow()
	if quiet || k.heardOf > k.Number() || k.unannounced() {
		k.fetchNext()
	}
}

func (k *Keeper) overdueAfter() time.Duration { return k.env.Network.RoundLength*3/2 + k.Delay() }

// unannounced reports whether the rounds come only when they are asked for, as to a replica that is cut from
// the sequencer. It then asks at each tick, or it would learn of every round only once the next was overdue.
func (k *Keeper) unannounced() bool { return k.learnedAt-k.announcedAt > k.overdueAfter() }

// Handle takes the messages that carry rounds or ask for them, and ignores others.
func (k *Keeper) Handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Certified:
		if !m.Round.Thin() {
			k.announcedAt = k.env.Elapsed()
			k.glance(m.Round)
			k.take(candidate{Round: m.Round, seat: noSeat})
		}
	case *wire.Rounds:
		k.takeRounds(m)
	case *wire.Latest:
		k.takeLatest(from, m)
	default:
		k.serve(from, m)
	}
	k.store()
}

// Learn takes a round from this process itself.
func (k *Keeper) Learn(round chain.Round) {
	k.announcedAt = k.env.Elapsed()
	k.glance(round)
	k.take(candidate{Round: round, seat: noSeat})
	k.store()
}
