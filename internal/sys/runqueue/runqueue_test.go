package runqueue

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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

// blockAll starts tasks that never end, and counts those that have begun.
func blockAll(t *testing.T, q *Queue, tasks int, known bool) *atomic.Int64 {
	begun := new(atomic.Int64)
	for range tasks {
		q.Start(&Task{Blocks: known}, func() {
			begun.Add(1)
			<-t.Context().Done()
		})
	}
	synctest.Wait()
	return begun
}

func TestTasksThatBlockHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		const tasks = 10 * shift
		if begun := blockAll(t, &q, tasks, true); begun.Load() != tasks || q.Wait() != 0 {
			t.Fatalf("%d of %d have begun", begun.Load(), tasks)
		}
	})
}

// Later tasks come while the queue is empty and all its workers are blocked, and while earlier ones still wait.
func TestTasksThatBlockUnannouncedHoldOthersUpOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		for _, tasks := range []int{1, 1, 2, 10 * shift, 3} {
			first := blockAll(t, &q, tasks, false)
			time.Sleep(patience / 2)
			second := blockAll(t, &q, tasks, false)
			time.Sleep(patience / 2)
			synctest.Wait()
			if got := first.Load(); got != int64(tasks) {
				t.Fatalf("%d of the first %d have begun", got, tasks)
			}
			time.Sleep(patience / 2)
			synctest.Wait()
			if got := second.Load(); got != int64(tasks) || q.Wait() != 0 {
				t.Fatalf("%d of the next %d have begun", got, tasks)
			}
		}
	})
}

func TestAWorkerThatStaysBlockedDelaysOthersOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		blockAll(t, &q, 2, false)
		time.Sleep(patience)
		synctest.Wait()
		if blockAll(t, &q, 1, false).Load() != 1 {
			t.Fatal("a new task waits for workers that are known to be blocked")
		}
	})
}

func TestWorkersFollowTheWaitingTasks(t *testing.T) {
	for tasks, workers := range map[int]int64{1: 1, share: 1, 3 * share: 3} {
		synctest.Test(t, func(t *testing.T) {
			if got := blockAll(t, new(Queue), tasks, false).Load(); got != workers {
				t.Errorf("%d tasks got %d workers, want %d", tasks, got, workers)
			}
		})
	}
}
