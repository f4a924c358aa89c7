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

// vital is what a certifier must not forget. The node, `check` and `backup` all judge a folder by readVital.
type vital struct {
	state     saved
	handovers []byte
	lost      []string // the files that are damaged beyond correction, or gone
}

// readVital fails if a file cannot be read or understood, since that may hold a later round.
func readVital(files disk.FS) (v vital, unread error) {
	read := func(inspect func(disk.FS, string, disk.Report) []byte, name string) []byte {
		var problem error
		data := inspect(files, name, func(_ string, err error) { problem = err })
		switch {
		case len(data) > 0 || problem == nil: // damage that can be corrected is the start's to report
		case errors.Is(problem, disk.ErrCorrupt):
			v.lost = append(v.lost, name)
		default:
			unread = fmt.Errorf("read %s: %w", name, problem)
		}
		return data
	}
	voted, marks := read(disk.InspectCell, ballotFile), read(disk.InspectCell, fence.File)
	if len(voted) > 0 && len(marks) == 0 { // the file of marks is made before anything is stored
		names, err := files.List(".")
		if unread = cmp.Or(unread, err); !slices.Contains(names, fence.File) {
			v.lost = append(v.lost, fence.File)
		}
	}
	v.handovers = read(disk.InspectFile, handoversFile)
	if err := cmp.Or(unread, v.state.decode(voted)); err != nil {
		return v, err
	}
	if v.state.Seat != nil && rosters.Lost(files) {
		v.lost = append(v.lost, rosters.File)
	}
	return v, nil
}

// StoredLatest returns what Latest would after a start. If a file cannot be read it fails,
// since that may hold a later round. With ErrLost it still returns what is left.
func StoredLatest(env loop.Env) (wire.Latest, error) {
	judge := trust.ForNode(env)
	latest := wire.Latest{Round: chain.Round{Block: chain.Block{Header: env.Network.Genesis}}}
	v, err := readVital(disk.Guard(env.FS, env.Log))
	if err == nil {
		err = judge.Load(v.handovers)
	}
	if err != nil {
		return latest, err
	}
	state := v.state
	if state.Latest != nil && judge.Adopt(nil, state.Latest.Header) == nil && judge.Round(*state.Latest) == nil {
		latest.Round = *state.Latest
	}
	latest.Handovers = judge.Handovers()
	if len(v.lost) > 0 {
		return latest, ErrLost
	}
	return latest, nil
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
