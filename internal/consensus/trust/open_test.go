package trust

import (
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenLaterTrueRoundsDoNotKeepTheJudgeFromAnEarlierOne(t *testing.T) {
	w := newWorld(t)
	archived := w.Idle()
	w.listNewcomer(0)
	for range 100 {
		if w.judge.Round(archived) == nil {
			return
		}
		w.expect(w.Idle(), ErrUnconfirmed) // from a liar
		w.say(nil, 1, 2, 3, 4, 5)
	}
	known.Check(t, false, "five seats have answered 100 times, and the archive's newest round is still not believed")
}
