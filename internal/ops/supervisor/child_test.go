package supervisor

import (
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
)

func TestANodeThatWasLeftAloneAndEndsMuchLaterStaysDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &child{folder: &config.Folder{Dir: t.TempDir()}, mayVacateBy: time.Now().Add(stopPatience)}
		if !c.vacated() {
			t.Fatal("a node that was stopping is not started")
		}
		time.Sleep(time.Minute)
		if c.vacated() {
			t.Fatal("a node that its operator has stopped is started")
		}
	})
}
