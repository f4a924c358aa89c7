package node

import (
	"context"
	"os"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"keelstone.example/keelstone/internal/sys/parallel"
)

func TestABusyNodeUsesCoresThatItIsGivenWhileItRuns(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	count := func() { parallel.CountCores(func(cores int) int { return cores }) }
	give := func(cores *unix.CPUSet) { // the runtime asks for those of the thread that it is on
		if err := unix.SchedSetaffinity(0, cores); err != nil {
			t.Fatal(err)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var all, one unix.CPUSet
		if err := unix.SchedGetaffinity(os.Getpid(), &all); err != nil {
			t.Fatal(err)
		}
		for core := 0; one.Count() == 0; core++ {
			if all.IsSet(core) {
				one.Set(core)
			}
		}
		count()
		want := parallel.Cores()
		give(&one)
		count()
		give(&all)
		ctx, stop := context.WithTimeout(t.Context(), keepThreads-time.Second) // it starts as if busy
		defer stop()
		fitThreads(ctx, time.Second, count)
		if got := runtime.GOMAXPROCS(0); got != want {
			t.Errorf("it runs %d threads on %d cores", got, want)
		}
	})
}
