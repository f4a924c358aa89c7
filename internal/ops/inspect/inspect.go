// Package inspect checks a stopped node's folder, and changes nothing in it. It
// trusts only the network file: every certificate is verified from the genesis
// on, and every subtree is rebuilt and compared with a certified root.
package inspect

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/ops/formats"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// maxListed bounds the damage that a Result describes.
const maxListed = 100

// Progress is told how much of a step is done, from 0 to 1, from any goroutine.
type Progress func(step string, done float64)

// Damage is one thing that is wrong.
type Damage struct {
	File    string `json:"file"` // relative to the node's folder
	Problem string `json:"problem"`
}

// Result says what a folder holds, and what is wrong with it.
type Result struct {
	// Latest is the newest certified round stored.
	Latest proof.Header
	// TreeRound is the round up to which every subtree is on disk. The log has the rest.
	TreeRound uint64
	// Subtrees were read, and have Leaves. All matched their certified roots, except that
	// Uncompared of them are at a round whose subtree roots the history lacks.
	Subtrees   int
	Uncompared int
	Leaves     uint64
	LogEntries int
	// NeedsPeer says that the leaves and the log together do not reach Latest, as when a replica lags.
	NeedsPeer bool

	// Unreadable is what could not be opened or read. The check then cannot tell whether the
	// folder is sound, and names no damage, since what it missed may explain the rest.
	Unreadable []Damage

	Damage   []Damage
	Unlisted int // more damage than that

	damagedElsewhere bool // than in kept.Dir
	mu               sync.Mutex
}

// Err describes the damage, or is nil if there is none.
func (r *Result) Err() error {
	lines := describe(r.Damage)
	if r.Unlisted > 0 {
		lines = append(lines, fmt.Sprintf("and %d more", r.Unlisted))
	}
	if lines == nil {
		return nil
	}
	return errors.New(strings.Join(lines, "\n"))
}

// Verdict is what a check comes to.
type Verdict string

// The verdicts.
const (
	Intact     Verdict = "intact"
	Damaged    Verdict = "damaged"
	CannotTell Verdict = "cannot tell"
)

// Verdict is Intact only if everything was read, and every leaf compared with a certified root.
func (r *Result) Verdict() Verdict {
	switch {
	case r.Err() != nil:
		return Damaged
	case len(r.Unreadable) > 0 || r.Uncompared > 0:
		return CannotTell
	}
	return Intact
}

// OnlyKeptIsDamaged reports whether all the damage is in what the node keeps for the archive.
func (r *Result) OnlyKeptIsDamaged() bool { return !r.damagedElsewhere }

func describe(problems []Damage) (lines []string) {
	for _, d := range problems {
		lines = append(lines, d.File+": "+d.Problem)
	}
	return lines
}

// in returns a Report for the files under dir.
func (r *Result) in(dir ...string) disk.Report {
	return func(file string, problem error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		found := Damage{path.Join(path.Join(dir...), file), strings.ReplaceAll(problem.Error(), "\n", "; ")}
		r.damagedElsewhere = r.damagedElsewhere || !strings.HasPrefix(found.File+"/", path.Join(config.DataDir, kept.Dir)+"/")
		switch {
		case disk.CannotTell(problem):
			r.Unreadable = append(r.Unreadable, found)[:min(len(r.Unreadable)+1, maxListed)]
		case len(r.Damage) == maxListed:
			r.Unlisted++
		default:
			r.Damage = append(r.Damage, found)
		}
	}
}

// purpose is what a folder is checked for. Each checks all that the one before does.
type purpose int

const (
	forRestore purpose = iota
	forBackup
	forCheck
)

// Restored checks an unpacked backup. A restored certifier rejoins whatever it has, and
// earlier releases backed up those that had lost some of their files, so it may lack those.
func Restored(ctx context.Context, f *config.Folder, progress Progress) (*Result, error) {
	return folder(ctx, f, progress, forRestore)
}

// Folder checks what a backup of f needs. An error means that it could not finish, as when something is Unreadable.
func Folder(ctx context.Context, f *config.Folder, progress Progress) (*Result, error) {
	return folder(ctx, f, progress, forBackup)
}

// Everything is Folder, and also checks what the node keeps for the archive, and that a certifier has all its files.
func Everything(ctx context.Context, f *config.Folder, progress Progress) (*Result, error) {
	return folder(ctx, f, progress, forCheck)
}

func folder(ctx context.Context, f *config.Folder, progress Progress, why purpose) (*Result, error) {
	r, everything := &Result{Latest: f.Network.Genesis}, why == forCheck
	if err := Fits(f); errors.Is(err, config.ErrForeign) { // what it cannot read is met again below
		return r, err
	}
	if _, err := formats.Of(Frozen(f, ".")); errors.Is(err, formats.ErrLater) {
		return r, err
	}
	r.checkSettings(f, everything)
	var err error
	hasFollowed := rollback.HasRun(f) && !rollback.Unproven(f)
	switch f.Self().Role {
	case roster.Certifier:
		data, report := disk.Frozen(f.Path(config.DataDir)), r.in(config.DataDir)
		r.Latest = certifier.Inspect(data, f.Network, f.Roster, report)
		if why >= forBackup {
			certifier.InspectLost(data, report)
		}
		if everything {
			certifier.InspectMissing(data, hasFollowed, report)
			certifier.InspectOthers(data, report)
			rollback.InspectEvidence(data, report)
		}
	case roster.Aggregator, roster.Learner:
		err = (&replica{r, f, progress, everything}).check(ctx)
		if everything && hasFollowed && r.Latest.Round == 0 && r.Err() == nil {
			r.in(config.DataDir)(rounds.Dir, fmt.Errorf("it has no round, though the node has followed the network: %w", disk.ErrCorrupt))
		}
	default:
		if everything {
			rollback.InspectMemory(f, r.in(config.DataDir))
		}
	}
	if everything {
		kept.Inspect(disk.Frozen(f.Path(config.DataDir)), r.in(config.DataDir))
	}
	if disk.CannotTell(err) {
		r.in()(config.DataDir, err)
		err = nil
	}
	if len(r.Unreadable) > 0 {
		r.Damage, r.Unlisted = nil, 0
		err = errors.Join(err, errors.New(strings.Join(describe(r.Unreadable), "\n")))
	}
	return r, errors.Join(err, ctx.Err())
}

// checkSettings checks the files that config.Load leaves for later. A key may be
// kept elsewhere, so a missing one is no damage.
func (r *Result) checkSettings(f *config.Folder, everything bool) {
	check := func(name string, err error) {
		if err != nil && config.Exists(f.Path(name)) {
			r.in()(name, err)
		}
	}
	_, err := f.Signer()
	check(config.KeyFile, err)
	_, err = f.Consent()
	check(config.ApprovedFile, err)
	_, err = f.Effective(config.Settings{})
	check(config.UpFile, err)
	_, err = access.ListTokens(f.Path(config.TokensFile))
	check(config.TokensFile, err)
	_, err = tls.LoadX509KeyPair(f.Path(config.TLSCertFile), f.Path(config.TLSKeyFile))
	check(config.TLSKeyFile, err)
	if everything { // damage to these must not keep the keys from being backed up or restored
		setup.ReadRecords(f, check)
		f.ReadChainCopies(check)
		f.ReadCheckerFiles(check)
		_, err = f.ApprovedMoves()
		check(config.MovesFile, err)
		_, err = f.ColdStart()
		check(config.ColdStartFile, err)
		_, err = f.Admitted()
		check(config.AdmittedFile, err)
	}
}
