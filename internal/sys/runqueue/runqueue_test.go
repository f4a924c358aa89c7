package runqueue

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestNoWakeIsLostAndNoTaskRunsTwiceAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		tasks := make([]struct {
			Task
			asked, seen, running atomic.Int64
		}, 3*shift)
		var wakers sync.WaitGroup
		for range 4 {
			wakers.Go(func() {
				for i := range 50_000 {
					task := &tasks[i/3%len(tasks)]
					task.asked.Add(1)
					task.Wake()
				}
			})
		}
		for i := range tasks {
			task := &tasks[i]
			q.Start(&task.Task, func() {
				if task.running.Add(1) > 1 {
					t.Error("a task runs twice at once")
				}
				task.seen.Store(task.asked.Load())
				task.running.Add(-1)
			})
		}
		wakers.Wait()
		synctest.Wait()
		for i := range tasks {
			if asked, seen := tasks[i].asked.Load(), tasks[i].seen.Load(); seen != asked {
				t.Fatalf("task %d last ran after wake %d of %d", i, seen, asked)
			}
		}
	})
}

func TestTasksThatBlockHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		var begun atomic.Int64
		const tasks = 10 * shift
		for range tasks {
			q.Start(new(Task), func() {
				begun.Add(1)
				<-t.Context().Done()
			})
		}
		synctest.Wait()
		if begun.Load() != tasks || q.Wait() != 0 {
			t.Fatalf("%d of %d have begun", begun.Load(), tasks)
		}
	})
}
