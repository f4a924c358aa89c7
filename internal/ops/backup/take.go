package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/formats"
	"keelstone.example/keelstone/internal/ops/inspect"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// Options say how to take a backup.
type Options struct {
	// Keys puts the folder's private keys in the backup.
	Keys bool
	// Rate bounds the bytes a second that are taken from a running node. Zero is no bound.
	Rate int64
	// Beside is the folder that the backup will be stored in, if that is known.
	Beside   string
	Progress inspect.Progress
}

// Taken describes a finished backup.
type Taken struct {
	Manifest
	Leaves uint64 `json:"leaves"`
	Bytes  int64  `json:"bytes"`
}

var (
	errNoGoodCopy = errors.New("so no backup was made; keep the ones that you have")
	errNoRound    = errors.New("holds no round")
)

// taker is a backup in progress.
type taker struct {
	Options
	Taken
	ctx    context.Context
	folder *config.Folder
	out    io.Writer
	w      *writer
}

// Take writes a backup of f, whether or not its node runs. After an error, what
// it wrote lacks its end, so it cannot be restored.
func Take(ctx context.Context, f *config.Folder, out io.Writer, o Options) (Taken, error) {
	t := &taker{Options: o, ctx: ctx, folder: f, out: out}
	t.Manifest = Manifest{
		Node: f.Name, Network: f.Network.ID, PublicKey: f.PublicKey, Keys: o.Keys,
		Taken: time.Now().UTC().Truncate(time.Second), Running: pidfile.Held(f.Path(config.PIDFile)),
	}
	if _, err := formats.Of(inspect.Frozen(f, ".")); errors.Is(err, formats.ErrLater) {
		return t.Taken, err
	}
	_, err := f.Owner().Owns(f.Path(config.DataDir))
	switch role := f.Self().Role; {
	case errors.Is(err, config.ErrForeign):
	case !t.Running:
		err = t.stopped()
	case role == roster.Aggregator:
		err = t.onceItHasARound(t.runningReplica)
	case role == roster.Certifier:
		err = t.onceItHasARound(t.runningCertifier)
	case role == roster.Gateway, role == roster.Checker:
		err = t.begin()
	case role == roster.Learner:
		err = fmt.Errorf("%s is a learner, which gives no backup while it runs: stop it first, or back up a replica of its shard", f.Name)
	default:
		err = errors.New("a command is changing the network: back up the operator's folder once it has finished")
	}
	if err == nil {
		err = t.w.finish()
		t.Bytes = t.w.size
	}
	return t.Taken, err
}

// begin writes the manifest, and the files outside data/. Imported leaves are
// left out for a running replica, whose tree has them.
func (t *taker) begin() error {
	if err := t.checkNotBehind(); err != nil {
		return err
	}
	out := paced{t.ctx, t.out, nil}
	if t.Running && t.Rate > 0 {
		out.limit = rate.NewLimiter(rate.Limit(t.Rate), 2*maxData)
	}
	t.w = newWriter(out, t.Manifest)
	names := settingFiles
	if t.Manifest.Keys {
		names = slices.Concat(keyFiles, names)
	}
	for _, name := range present(t.folder, names) {
		if name == config.ShareFile && t.Running {
			continue
		}
		if err := t.copyFile(name, -1); err != nil {
			return err
		}
	}
	return nil
}

// checkNotBehind refuses data that is worse than an earlier backup, whose place it would take.
func (t *taker) checkNotBehind() error {
	role, stamp := t.folder.Self().Role, t.folder.Path(config.StampFile)
	switch last := stampedRound(stamp); {
	case !role.KeepsRounds():
		return nil
	case t.Round == 0 && rollback.HasRun(t.folder):
		return fmt.Errorf("%s has run, but its data/ %w, as when a disk is lost or not mounted, %w", t.Node, errNoRound, errNoGoodCopy)
	case t.Round == 0 && role == roster.Aggregator && !t.Manifest.Keys:
		return fmt.Errorf("%s %w, as when its folder is deployed afresh, %w (--with-keys saves a new replica's keys)", t.Node, errNoRound, errNoGoodCopy)
	case t.Round < last:
		return fmt.Errorf("%s has gone back: it is at round %d, and its last backup was of round %d, %w (if the whole network has gone back, remove %s)",
			t.Node, t.Round, last, errNoGoodCopy, stamp)
	}
	return t.checkNoLaterBeside()
}

// checkNoLaterBeside goes by the earlier backups themselves, since a folder that goes back takes its stamp along.
// A file that cannot be read as a backup could not be restored either, and must not stop all later ones.
func (t *taker) checkNoLaterBeside() error {
	entries, _ := os.ReadDir(t.Beside)
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			continue
		}
		name := filepath.Join(t.Beside, entry.Name())
		other, err := manifestOf(name)
		// A replica's successor stands for the same data. A certifier's has a new key to save.
		same := other.Node == t.Node && (other.PublicKey == t.PublicKey || t.folder.Self().Role == roster.Aggregator)
		if err == nil && same && other.Network == t.Network && other.Round > t.Round {
			return fmt.Errorf("%s has gone back: it is at round %d, and its backup %s is of round %d, %w (if the whole network has gone back, move that file away)",
				t.Node, t.Round, name, other.Round, errNoGoodCopy)
		}
	}
	return nil
}

// copyFile adds the first size bytes of a file, or all of it if size is negative.
func (t *taker) copyFile(name string, size int64) error {
	file, err := sudo.Open(t.folder.Path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	if size < 0 {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		size = info.Size()
	}
	t.w.put(kindFile, []byte(name))
	buffer := make([]byte, min(size, maxData))
	for done := int64(0); done < size && t.w.err == nil; {
		n, err := io.ReadFull(file, buffer[:min(size-done, maxData)])
		if err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		t.w.put(kindData, buffer[:n])
		done += int64(n)
		t.Progress("copying "+name, float64(done)/float64(size))
	}
	return t.w.err
}

// stopped holds the folder's lock, so that the node cannot start meanwhile.
func (t *taker) stopped() (err error) {
	lock, err := pidfile.Acquire(t.folder.Path(config.PIDFile))
	switch {
	case err == nil:
		defer func() { err = errors.Join(err, lock.Release()) }()
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT), errors.Is(err, syscall.EROFS):
		// The lock on data/ needs no write, and keeps the node out too.
	default:
		return fmt.Errorf("lock %s: %w", t.folder.Dir, err)
	}
	unlock, err := lockData(t.folder.Path(config.DataDir))
	if err != nil {
		return err
	}
	defer unlock()
	found, err := inspect.Folder(t.ctx, t.folder, t.Progress)
	if err != nil {
		return err
	}
	if err := found.Err(); err != nil {
		return fmt.Errorf("the folder is damaged, so no backup was made; see what `keelstone check` advises:\n%w", err)
	}
	t.Round, t.Leaves = found.Latest.Round, found.Leaves
	if found.NeedsPeer && rollback.Unproven(t.folder) {
		return fmt.Errorf("%s has not caught up since it got this data/: its leaves are of round %d, and it knows of round %d, %w",
			t.Node, found.TreeRound, t.Round, errNoGoodCopy)
	}
	names, err := dataFiles(t.folder, true)
	if err == nil {
		err = t.begin()
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = t.copyFile(names[i], -1)
	}
	return err
}

// paced is a writer that keeps to a rate, if it has one, and stops with its context.
type paced struct {
	ctx   context.Context
	out   io.Writer
	limit *rate.Limiter
}

func (p paced) Write(b []byte) (int, error) {
	err := p.ctx.Err()
	if err == nil && p.limit != nil {
		err = p.limit.WaitN(p.ctx, len(b))
	}
	if err != nil {
		return 0, err
	}
	return p.out.Write(b)
}

const stampFormat = "%s round %d\n"

// Stamp records in the folder that a backup of it is safely stored.
func Stamp(f *config.Folder, t Taken) error {
	return config.WriteFile(f.Path(config.StampFile), fmt.Appendf(nil, stampFormat, t.Taken.Format(time.RFC3339), t.Round), 0o644)
}

// stampedRound is that of the folder's last backup. Without a stamp to show one, no round counts as behind.
func stampedRound(path string) (round uint64) {
	stamp, _ := sudo.ReadFile(path)
	_, _ = fmt.Sscanf(string(stamp), stampFormat, new(string), &round)
	return round
}
