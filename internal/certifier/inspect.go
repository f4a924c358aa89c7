package certifier

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Inspect checks every checksum and signature in a certifier's files, and
// returns the header of the newest certified round that they hold.
func Inspect(files disk.FS, network *proof.Network, nodes *roster.Roster, report disk.Report) proof.Header {
	fence.Inspect(files, network.ID, nodes, report)
	judge := trust.Offline(network)
	if err := judge.Load(disk.InspectFile(files, handoversFile, report)); err != nil {
		report(handoversFile, err)
	}
	var state saved
	if err := state.decode(disk.InspectCell(files, ballotFile, report)); err != nil {
		report(ballotFile, err)
		return network.Genesis
	}
	epoch := ballot.CurrentEpoch(network, judge.Handovers())
	if state.Epoch > epoch.Number {
		report(handoversFile, fmt.Errorf("it ends at epoch %d, but the ballot state is of epoch %d", epoch.Number, state.Epoch))
	}
	if state.Epoch == epoch.Number && state.Open != nil {
		if err := state.Open.Verify(epoch, nodes); roster.Forged(err) {
			report(ballotFile, fmt.Errorf("its promise: %w", err))
		}
	}
	if state.Epoch == epoch.Number && state.State.Lock != nil {
		if err := epoch.Verify(state.State.Lock); err != nil {
			report(ballotFile, fmt.Errorf("its lock: %w", err))
		}
	}
	if state.Latest == nil {
		return network.Genesis
	}
	_, err := judge.Votes(state.Latest.Checkpoint())
	if err := errors.Join(err, state.Latest.Check()); err != nil {
		report(ballotFile, fmt.Errorf("round %d: %w", state.Latest.Header.Round, err))
	}
	return state.Latest.Header
}

// InspectLost reports each file for which the node would count as having lost its data.
func InspectLost(files disk.FS, report disk.Report) {
	v, _ := readVital(files) // Inspect reports what cannot be read
	for _, name := range v.lost {
		report(name, fmt.Errorf("it is missing or beyond repair, so the certifier must rejoin before it signs: %w", disk.ErrCorrupt))
	}
}

// InspectOthers checks the files that Inspect leaves out, of which the node has another copy or can get one from its peers.
func InspectOthers(files disk.FS, report disk.Report) {
	for _, name := range []string{rosters.File, rosters.SpareFile, floors.File} {
		disk.InspectFile(files, name, report)
	}
}

// InspectMissing reports the files that every certifier makes at its first start, if it has run and lacks them.
// caughtUp says that its folder shows it to have followed the network on this data, whatever is left of that.
func InspectMissing(files disk.FS, caughtUp bool, report disk.Report) {
	names, err := files.List(".")
	if err != nil {
		report(".", err)
	}
	has := func(name string) bool { return slices.Contains(names, name) }
	// A first start makes an empty ballot file and then the fence, and may be killed between them.
	stored := disk.InspectCell(files, ballotFile, func(string, error) {}) // Inspect reports those
	hasRun := caughtUp || len(stored) > 0 || has(fence.File) || has(kept.Dir)
	needed := []string{ballotFile, fence.File}
	// It keeps a round before it votes on the next. Ballots of version 2 may be from before it kept any.
	var state saved
	if caughtUp && state.decode(stored) == nil && state.Latest != nil && state.Latest.Header.Round > 1 && stored[0] > 2 {
		needed = append(needed, kept.Dir)
	}
	for _, name := range needed {
		if hasRun && !has(name) {
			report(name, fmt.Errorf("it is missing: %w", disk.ErrCorrupt))
		}
	}
}
