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
