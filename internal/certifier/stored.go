package certifier

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
)

// BallotFile, in a certifier's data folder, holds its newest round among the rest of its state.
const BallotFile = ballotFile

// Latest returns the newest certified round, with the handovers that lead to it.
func (c *Certifier) Latest() wire.Latest {
	return wire.Latest{Round: c.latestRound(), Handovers: c.trust.Handovers()}
}

// ErrLost says that a certifier's stored round, handovers, marks or votes on the roster are damaged beyond correction, or gone.
var ErrLost = errors.New("some of what this certifier stored is lost")

// StoredLatest returns what Latest would after a start. If a file cannot be read it fails,
// since that may hold a later round. With ErrLost it still returns what is left.
func StoredLatest(env loop.Env) (wire.Latest, error) {
	files := disk.Guard(env.FS, env.Log)
	var lost, unread error
	read := func(inspect func(disk.FS, string, disk.Report) []byte, name string) []byte {
		var problem error
		data := inspect(files, name, func(_ string, err error) { problem = err })
		switch {
		case len(data) > 0 || problem == nil: // damage that can be corrected is the start's to report
		case errors.Is(problem, disk.ErrCorrupt):
			lost = ErrLost
		default:
			unread = fmt.Errorf("read %s: %w", name, problem)
		}
		return data
	}
	judge := trust.ForNode(env)
	latest := wire.Latest{Round: chain.Round{Block: chain.Block{Header: env.Network.Genesis}}}
	var state saved
	voted, marks := read(disk.InspectCell, ballotFile), read(disk.InspectCell, fence.File)
	if len(voted) > 0 && len(marks) == 0 { // the file of marks is made before anything is stored
		names, err := files.List(".")
		if unread = cmp.Or(unread, err); !slices.Contains(names, fence.File) {
			lost = ErrLost
		}
	}
	err := errors.Join(judge.Load(read(disk.InspectFile, handoversFile)), state.decode(voted))
	if err := cmp.Or(unread, err); err != nil {
		return latest, err
	}
	if state.Seat != nil && rosters.Lost(files) {
		lost = ErrLost
	}
	if state.Latest != nil && judge.Adopt(nil, state.Latest.Header) == nil && judge.Round(*state.Latest) == nil {
		latest.Round = *state.Latest
	}
	latest.Handovers = judge.Handovers()
	return latest, lost
}

// StoredLock returns the lock that the certifier had when it stopped, or nil if it cannot show one.
func StoredLock(env loop.Env) *ballot.Prepared {
	state, _ := inspectBallot(env)
	return state.State.Lock
}

// StoredRound returns the number of the certified round in the ballot file, unverified. It is not known if that cannot be read.
func StoredRound(env loop.Env) (round uint64, known bool) {
	state, known := inspectBallot(env)
	return state.round(), known
}

// inspectBallot leaves it to StoredLatest to report why the file cannot be read.
func inspectBallot(env loop.Env) (state saved, readable bool) {
	var problem error
	data := disk.InspectCell(disk.Guard(env.FS, env.Log), ballotFile, func(_ string, err error) { problem = err })
	if len(data) == 0 && problem != nil || state.decode(data) != nil {
		return saved{}, false
	}
	return state, true
}
