package mirror

import (
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/proof"
)

func TestAMirrorGoesByNoDateThatTellsNoAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		for name, test := range map[string]struct {
			genesis, round time.Duration // from now
			current        bool
		}{
			"a date of its own":                {-time.Hour, time.Second, true},
			"the genesis's, which has come":    {time.Second, time.Second, false},
			"the genesis's, an hour early":     {time.Hour, time.Hour, false},
			"further ahead than a seat allows": {-time.Hour, 6 * time.Second, false},
		} {
			network := &proof.Network{RoundLength: time.Second, Genesis: proof.Header{Time: now.Add(test.genesis).UnixMilli()}}
			v := &view{since: now}
			v.Header.Time = now.Add(test.round).UnixMilli()
			complete, recent, follows := !v.mayLackRoundsBefore(network, now), v.recent(network), v.follows(network)
			if complete != test.current || recent != test.current || follows != test.current {
				t.Errorf("%s: complete %v, recent %v, follows %v", name, complete, recent, follows)
			}
		}
	})
}
