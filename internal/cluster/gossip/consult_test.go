package gossip

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestAReplyFullOfAnswersGivesOnlyItsLastFew(t *testing.T) {
	var sent []any
	for id := range uint64(10 * maxAnswers) {
		sent = append(sent, &wire.Rounds{ID: id})
	}
	got, err := decodeAnswers(roster.Aggregator, EncodeAnswers(sent))
	if err != nil || len(got) != maxAnswers || got[maxAnswers-1].(*wire.Rounds).ID != 10*maxAnswers-1 {
		t.Errorf("%d answers, and %v", len(got), err)
	}
}
