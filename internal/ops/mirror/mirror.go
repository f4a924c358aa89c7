// Package mirror rebuilds a network's tree from its archive, and trusts nothing
// but network.json. For every round it checks the certificate, the link to the
// round before, each owner's signature, and that the new root is the old one plus
// those leaves. So it would catch even a committee that lied as a whole.
//
// Its folder holds only what has passed: the rounds, as a replica keeps them, and
// the leaves. The rounds are stored first, so after a crash it carries on from
// the round that the leaves have reached.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

// The names in a mirror's folder.
const (
	recordFile = "mirror.json"
	leavesDir  = "leaves"
	historyDir = "history"
	scratchDir = "scratch"
)

// Forever is the Options.To of a mirror that follows its archive.
const Forever = math.MaxUint64

// Options describe a mirror.
type Options struct {
	Network *proof.Network
	Bucket  bucket.Bucket
	Dir     string
	To      uint64 // the round to stop at
	// TrustTo takes the committee's word for the signatures of leaves up to this
	// round. It is for an archive that began late, or has a gap.
	TrustTo uint64
	// Patience is how long a mirror that is to stop waits for an object or for its
	// bucket. One that follows only complains this often.
	Patience time.Duration
	Log      *slog.Logger
	// Checked, if set, is called after each batch of rounds.
	Checked func(proof.Header)
}

// record is mirror.json.
type record struct {
	Version   int        `json:"version"`
	Network   proof.Hash `json:"network"`
	TrustedTo uint64     `json:"trusted_to"`
}

// Mirror is an open mirror's folder.
type Mirror struct {
	Options
	record   record
	lock     *pidfile.File
	archive  *archive.Archive
	verifier *proof.Verifier
	history  *history.Store
	store    *leafstore.Store
	tree     *tree.Tree

	latest   chain.Round // the newest that has passed. It is never thin
	snapshot *tree.Snapshot
	view     atomic.Pointer[view]
	front    *Front // nil unless it serves
}

// view is a round that has passed and is stored, for other goroutines.
type view struct {
	chain.Round
	snapshot *tree.Snapshot
	since    time.Time // when it was stored
}

// Open opens or makes a mirror's folder, and loads its tree.
func Open(ctx context.Context, o Options) (*Mirror, error) {
	m := &Mirror{Options: o, verifier: proof.NewVerifier(o.Network)}
	if err := m.open(ctx); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

func (m *Mirror) open(ctx context.Context) (err error) {
	m.archive, err = archive.Open(ctx, m.Bucket, m.Network.ID)
	if err != nil {
		return err
	}
	if err := m.occupy(); err != nil {
		return err
	}
	genesis, err := chain.ThinGenesis(m.Network)
	if err != nil {
		return err
	}
	files, err := disk.Sub(disk.OS(m.Dir), historyDir)
	if err == nil {
		m.history, err = history.Open(files, genesis)
	}
	if err == nil {
		files, err = disk.Sub(disk.OS(m.Dir), leavesDir)
	}
	if err == nil {
		m.store, err = leafstore.Open(files, leafstore.Options{})
	}
	if err == nil {
		err = m.mendHistory(ctx)
	}
	if err != nil {
		return err
	}
	m.tree = tree.New(proof.Standard, m.store)
	round, held := storedRound(m.store)
	if !held {
		if err := m.fillGenesis(ctx, genesis); err != nil {
			return err
		}
	}
	return m.load(ctx, min(round, m.To))
}

// occupy locks the folder, which must be new, empty or this network's mirror.
func (m *Mirror) occupy() (err error) {
	if err := os.MkdirAll(m.Dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(m.Dir, recordFile)
	err = config.ReadJSON(path, &m.record)
	if errors.Is(err, fs.ErrNotExist) {
		m.record = record{Version: config.Version, Network: m.Network.ID}
		err = m.begin(path)
	}
	if err != nil {
		return err
	}
	if m.record.Network != m.Network.ID {
		return fmt.Errorf("%s is a mirror of network %s, not %s", m.Dir, m.record.Network, m.Network.ID)
	}
	m.lock, err = pidfile.Acquire(filepath.Join(m.Dir, config.PIDFile))
	return err
}

func (m *Mirror) begin(path string) error {
	for _, name := range []string{leavesDir, historyDir, scratchDir, config.ConfigFile} {
		if config.Exists(filepath.Join(m.Dir, name)) {
			return fmt.Errorf("%s is not a mirror's folder, and already holds %s: choose another", m.Dir, name)
		}
	}
	return config.WriteJSON(path, m.record)
}

// storedRound returns the round up to which the store durably has every leaf.
func storedRound(store *leafstore.Store) (round uint64, held bool) {
	round = math.MaxUint64
	for subtree := range proof.Subtrees {
		reached, held := store.Round(uint8(subtree))
		if !held {
			return 0, false
		}
		round = min(round, reached)
	}
	return round, true
}

// Latest returns the newest round that has passed.
func (m *Mirror) Latest() proof.Header { return m.view.Load().Header }

// TrustedTo returns the round up to which no signature has been checked.
func (m *Mirror) TrustedTo() uint64 { return m.record.TrustedTo }

// Close releases the folder.
func (m *Mirror) Close() (err error) {
	if m.tree != nil {
		m.tree.Close()
	}
	if m.store != nil {
		err = m.store.Close()
	}
	if m.history != nil {
		err = errors.Join(err, m.history.Close())
	}
	if m.lock != nil {
		err = errors.Join(err, m.lock.Release())
	}
	return err
}

// await calls try until the archive has what it reads, and can be reached.
func (m *Mirror) await(ctx context.Context, try func() error) error {
	poll := min(m.Network.RoundLength/10, time.Second)
	for since := time.Now(); ; {
		err := try()
		wait := poll
		switch {
		case archive.Unreachable(err):
			wait = time.Second
		case !errors.Is(err, archive.ErrNotYet):
			return err
		}
		if time.Since(since) > m.Patience {
			if m.To != Forever {
				return fmt.Errorf("gave up after %v: %w", m.Patience, err)
			}
			m.Log.Warn("still waiting", "error", err)
			since = time.Now()
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
