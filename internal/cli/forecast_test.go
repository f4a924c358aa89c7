package cli

import (
	"syscall"
	"testing"
)

func TestStatusGivesEachShardsDaysLeftAsSoonAsItIsBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--shards 2 --replicas 1")
		forecasts := func() []any { return u.run(0, "status NET")["forecasts"].([]any) }
		u.eventually("both forecasts", func() bool { return len(forecasts()) == 2 })
		u.halt("aggregator-1-0", syscall.SIGTERM)
		u.eventually("one to go", func() bool { return len(forecasts()) == 1 })
		u.start("node net/aggregator-1-0")
		u.eventually("it to return", func() bool { return len(forecasts()) == 2 })
		// With no spends, only the rounds take room: 367 MB a day on each replica.
		second := forecasts()[1].(object)
		u.want(second, "shard", 1, "memory_days", 36500)
		if days := second["disk_days"].(float64); days < 1 || days >= 36500 {
			t.Errorf("the disk is to last %v days", days)
		}
	})
}

func TestAForecastInWords(t *testing.T) {
	for f, want := range map[forecastResult]string{
		{0, 36500, 1200}: "shard   0: memory full in over a century, disk in 1,200 days",
		{7, 59, 60}:      "shard   7: memory full in 59 days, disk in 60 days; FILLING",
		{8, 1, 0}:        "shard   8: memory full in a day, disk in under a day; FILLING",
	} {
		if got := f.String(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
