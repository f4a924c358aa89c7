package switching

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/ops/upgrade"
)

func TestASwitchWaitsForABusySeatButNotForOneThatCannotSwitch(t *testing.T) {
	var (
		silent   *upgrade.Answer
		loading  = &upgrade.Answer{Ready: true}
		prepared = &upgrade.Answer{Ready: true, Prepared: true}
		crashed  = &upgrade.Answer{Ready: true, Problem: "it ended"}
	)
	type spell struct {
		answer  *upgrade.Answer
		seconds int
	}
	for name, c := range map[string]struct {
		spells  []spell
		ends    time.Duration
		refused bool
	}{
		"busy":                {[]spell{{loading, 1}, {silent, 19}, {prepared, 1}}, 20 * time.Second, false},
		"slow to load":        {[]spell{{loading, 100}, {prepared, 1}}, 100 * time.Second, false},
		"dead":                {[]spell{{silent, 100}}, absentGet, true},
		"dies":                {[]spell{{loading, 1}, {silent, 100}}, busyGet, true},
		"crashes at each try": {[]spell{{loading, 1}, {crashed, 1}, {loading, 1}, {crashed, 1}, {loading, 1}, {crashed, 1}}, absentGet, true},
	} {
		var polls []Answers
		for _, s := range c.spells {
			for range s.seconds {
				a := allPrepared()
				if a["certifier-3"] = s.answer; s.answer == nil {
					delete(a, "certifier-3")
				}
				polls = append(polls, a)
			}
		}
		p, ends, refused := newPreparation(nodes, Options{}, polls[0], absentGet, time.Unix(0, 0)), time.Duration(-1), false
		for second, a := range polls {
			if awaited, err := p.judge(a, time.Unix(int64(second), 0)); awaited == "" {
				ends, refused = time.Duration(second)*time.Second, err != nil
				break
			}
		}
		if ends != c.ends || refused != c.refused {
			t.Errorf("%s: it ends after %v, and refused is %t", name, ends, refused)
		}
	}
}
