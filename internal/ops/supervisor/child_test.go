package supervisor

import (
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

func TestANodeThatWasLeftAloneIsStartedOnlyIfItWasStopping(t *testing.T) {
	for name, c := range map[string]struct {
		answersFor, goesAfter time.Duration
		started               bool
	}{
		"it goes at once":                   {time.Second, time.Second, true},
		"it hangs as it stops":              {2 * time.Second, time.Minute, true},
		"its operator stops it much later":  {time.Minute, time.Minute, false},
		"it hangs and is killed much later": {time.Minute, 2 * time.Minute, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			old, began := &child{folder: &config.Folder{Dir: t.TempDir()}}, time.Now()
			lock, err := pidfile.Acquire(old.folder.Path(config.PIDFile))
			if err != nil {
				t.Fatal(err)
			}
			go old.awaitVacancy(t.Context(), func() bool { return time.Since(began) < c.answersFor })
			time.Sleep(c.goesAfter)
			if old.vacated.Load() || lock.Release() != nil {
				t.Fatalf("%s: its folder is taken while it runs", name)
			}
			time.Sleep(time.Minute)
			if old.vacated.Load() != c.started {
				t.Errorf("%s: started is %v", name, !c.started)
			}
		})
	}
}
