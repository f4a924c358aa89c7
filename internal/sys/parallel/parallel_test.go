package parallel

import (
	"errors"
	"slices"
	"testing"
)

func TestEachJobRunsOnce(t *testing.T) {
	for _, jobs := range []int{0, 1, 100} {
		runs := make([]int, jobs)
		err := Run(jobs, 4, func(i int) error {
			runs[i]++
			return nil
		})
		if err != nil || !slices.Equal(runs, slices.Repeat([]int{1}, jobs)) {
			t.Errorf("the jobs ran %v times: %v", runs, err)
		}
	}
}

func TestOneWorkerKeepsOrderAndStopsAtAFailure(t *testing.T) {
	failure := errors.New("job 2 failed")
	var order []int
	err := Run(5, 1, func(i int) error {
		order = append(order, i)
		if i == 2 {
			return failure
		}
		return nil
	})
	if !errors.Is(err, failure) || !slices.Equal(order, []int{0, 1, 2}) {
		t.Errorf("jobs %v ran: %v", order, err)
	}
}
