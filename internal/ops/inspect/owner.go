package inspect

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Fits fails with config.ErrForeign if f's data folder is another node's. One that names no owner
// is judged by what it holds, which shows the role, the network, the shard and, since the third
// release, the seat, but not which replica. Any other error means that it cannot tell.
func Fits(f *config.Folder) error {
	return fits(f, func(dir string) disk.FS { return Frozen(f, dir) })
}

func fits(f *config.Folder, open func(dir string) disk.FS) error {
	// It reads as the node would, so that a bad sector stops no node that could run on it.
	guarded := func(dir string) disk.FS { return disk.Guard(open(dir), slog.New(slog.DiscardHandler)) }
	data := f.Path(config.DataDir)
	if owns, err := f.Owner().Owns(data); owns || err != nil {
		return err
	}
	votes, leaves := config.Exists(filepath.Join(data, certifier.BallotFile)), config.Exists(filepath.Join(data, rounds.Dir, history.RoundsFile))
	var whose string
	var err error
	switch role := f.Self().Role; {
	case votes && role == roster.Certifier:
		whose, err = otherCertifier(f, guarded("."))
	case leaves && role.HoldsShard():
		whose, err = otherReplica(f, guarded)
	case votes:
		whose = "a certifier"
	case leaves:
		whose = "a replica"
	}
	if whose != "" {
		return f.Owner().Foreign(data, whose)
	}
	return err
}

func otherCertifier(f *config.Folder, files disk.FS) (whose string, err error) {
	latest := certifier.Inspect(files, f.Network, f.Roster, func(_ string, problem error) {
		if disk.CannotTell(problem) {
			err = errors.Join(err, problem)
		}
	})
	if latest.Network != f.Network.ID {
		return fmt.Sprint("a certifier of network ", latest.Network), nil
	}
	if key, err := f.Signer(); err == nil && certifier.SealedByAnother(files, f.Network, key) { // a folder that is being restored may have no key yet
		return "a certifier with another key", nil
	}
	if latest.Round > 0 { // it has been shown, whatever else cannot be read
		return "", nil
	}
	return "", err
}

func otherReplica(f *config.Folder, open func(dir string) disk.FS) (whose string, err error) {
	_, err = history.Inspect(open(rounds.Dir), f.Genesis, 1, func(round chain.Round) error {
		if round.Header.Network != f.Network.ID {
			whose = fmt.Sprint("a replica of network ", round.Header.Network)
		}
		return nil
	}, func(string, error) {})
	if whose != "" || disk.CannotTell(err) {
		return whose, err
	}
	store, err := leafstore.Open(open(ledger.Dir), leafstore.Options{})
	if err != nil {
		return "", err
	}
	defer store.Close()
	for s := range proof.Subtrees {
		if _, held := store.Round(uint8(s)); !held {
			continue
		}
		// Only the first tells: a shard gives away the end of its range, and may still hold it.
		if shard := shardOf(f, uint8(s)); shard != f.Self().Shard {
			return fmt.Sprint("a replica of shard ", shard), nil
		}
		break
	}
	return "", nil
}

// shardOf returns the shard that has a subtree once every split in the roster has happened.
func shardOf(f *config.Folder, subtree uint8) uint16 {
	starts := slices.Clone(f.Roster.Splits)
	for _, span := range f.Genesis.Cut {
		starts = append(starts, roster.Split{Shard: span.Shard, First: span.First})
	}
	starts = slices.DeleteFunc(starts, func(s roster.Split) bool { return s.First > subtree })
	return slices.MaxFunc(starts, func(a, b roster.Split) int { return int(a.First) - int(b.First) }).Shard
}
