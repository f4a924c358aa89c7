package check

import "keelstone.example/keelstone/internal/cluster/loop"

const (
	// maxWaitingErrands bounds, in bytes, one gateway's requests of one kind that wait for a job.
	maxWaitingErrands = 32 << 20
	errandOverhead    = 1 << 10
)

// errand is a gateway's request, and its answers.
type errand[M any] struct {
	gateway string
	message M
	answers []any
}

// errands answers all the waiting requests of one kind in one job, as they share most
// of the work. One such job runs at a time, so gateways cannot crowd out the checks.
type errands[M any] struct {
	loop loop.Loop
	// whenReady calls its argument once there is something to answer from.
	whenReady func(func())
	// prepare runs on the loop, and returns the job that fills in the answers.
	prepare func([]errand[M]) func()

	waiting []errand[M]
	bytes   map[string]int // by gateway
	running bool
}

func (e *errands[M]) add(gateway string, message M, size int) {
	if e.bytes == nil {
		e.bytes = map[string]int{}
	}
	if total := e.bytes[gateway] + size + errandOverhead; total <= maxWaitingErrands {
		e.waiting, e.bytes[gateway] = append(e.waiting, errand[M]{gateway: gateway, message: message}), total
		e.start()
	}
}

func (e *errands[M]) start() {
	if e.running || len(e.waiting) == 0 {
		return
	}
	e.running = true
	e.whenReady(e.run)
}

func (e *errands[M]) run() {
	requests := e.waiting
	e.waiting, e.bytes = nil, nil
	e.loop.Go(e.prepare(requests), func() {
		for _, q := range requests {
			for _, m := range q.answers {
				e.loop.Send(q.gateway, m)
			}
		}
		e.running = false
		e.start()
	})
}
