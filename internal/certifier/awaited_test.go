package certifier

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/rounds"
)

func TestAnUnsureSeatNamesWhatRoundsWaitForThroughAChangeOfSequencer(t *testing.T) {
	r, _ := wipedRig(t, 5, func(*rig, int, *Knowledge) {})
	silent := []string{"aggregator-0-2"}
	r.Run(rounds.PausedAfter(r.Network.RoundLength))
	r.send(sequencer, &r.open, &ballot.Renew{Awaited: []string{silent[0], subject}, Yields: true})
	r.send(follower, new(r.signOpen(1, 2, 1)), new(ballot.Renew))
	if got := r.subject().Awaited(); !slices.Equal(got, silent) {
		t.Fatalf("it names %v", got)
	}
	if r.Run(awaitedFor); r.subject().Awaited() != nil {
		t.Fatal("it names a replica that no sequencer waits for")
	}
}
