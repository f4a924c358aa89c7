package flow

import (
	"testing"
	"time"
)

func TestBatchesFollowTheTimeThatJobsTake(t *testing.T) {
	var s Screening
	for _, job := range []struct {
		spends int
		took   time.Duration
		want   int
	}{
		{1024, jobTime / 10, MaxBatch},
		{5, jobTime / 2, MaxBatch},
		{2048, 4 * jobTime, 512},
		{512, 100 * jobTime, minBatch},
		{minBatch, 0, 2 * minBatch},
	} {
		s.NoteJob(job.spends, job.took)
		if s.Batch() != job.want {
			t.Errorf("after %+v, a batch is %d", job, s.Batch())
		}
	}
}

func TestOnlyABusyShardGathersForLonger(t *testing.T) {
	var s Screening
	for _, c := range []struct {
		spends, enough int
		round, wait    time.Duration
	}{
		{1, GatherSpends, time.Second, 4 * time.Millisecond},
		{busyBatch, MaxBatch, time.Second, 12500 * time.Microsecond},
		{MaxBatch, MaxBatch, 50 * time.Millisecond, 4 * time.Millisecond},
		{MaxBatch, MaxBatch, time.Minute, 16 * time.Millisecond},
		{busyBatch - 1, GatherSpends, time.Second, 4 * time.Millisecond},
	} {
		s.NoteJob(c.spends, time.Millisecond)
		if enough, wait := s.Gather(c.round); enough != c.enough || wait != c.wait {
			t.Errorf("%+v: it gathers %d for %v", c, enough, wait)
		}
	}
}
