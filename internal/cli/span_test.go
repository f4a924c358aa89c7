package cli

import (
	"testing"
	"time"
)

func TestARoundIsANumberOrADate(t *testing.T) {
	midnight := time.Date(2030, 5, 1, 0, 0, 0, 0, time.UTC)
	for _, text := range []string{"2030-05-01", " 2030-05-01 00:00\r\n", "2030-05-01T02:00+02:00", "2030-05-01t00:00:00.000z", "2030-04-30 19:00:00-05:00"} {
		var f roundFlag
		if err := f.Set(text); err != nil || !f.date.Equal(midnight) {
			t.Errorf("%q gives %v, %v", text, f.date, err)
		}
	}
	for _, text := range []string{"", "-1", "1/5/2030", "2030-02-30", "yesterday"} {
		if new(roundFlag).Set(text) == nil {
			t.Errorf("%q is taken", text)
		}
	}
}
