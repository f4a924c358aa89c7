package load

import (
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
)

// resource is a processor or a link. Those who use it at once get equal shares, as
// threads and TCP connections roughly do.
type resource struct {
	world    *simloop.World
	capacity float64 // cores, or bytes a second
	used     float64 // core-seconds or bytes, ever
	tasks    []task
	asOf     time.Duration
	plans    int // tells the timer that is wanted from earlier ones
}

type task struct {
	left, rate float64
	most       *float64 // the highest rate that it can use
	done       func()
}

var unbounded = math.Inf(1)

// use calls done once amount has been served.
func (r *resource) use(amount float64, most *float64, done func()) {
	r.change(func() { r.tasks = append(r.tasks, task{left: amount, most: most, done: done}) })
}

// change runs f, which may alter the tasks, their bounds or the capacity.
func (r *resource) change(f func()) {
	passed := (r.world.Elapsed() - r.asOf).Seconds()
	r.asOf = r.world.Elapsed()
	for i := range r.tasks {
		t := &r.tasks[i]
		t.left, r.used = t.left-t.rate*passed, r.used+t.rate*passed
	}
	f()
	r.plan()
}

// plan deals out the capacity, and sets a timer for the first task to end.
func (r *resource) plan() {
	spare, others := r.capacity, 0
	for _, t := range r.tasks {
		if *t.most < r.capacity/float64(len(r.tasks)) {
			spare -= *t.most
		} else {
			others++
		}
	}
	soonest, first := unbounded, 0
	for i := range r.tasks {
		t := &r.tasks[i]
		t.rate = min(*t.most, spare/float64(others))
		if t.rate > 0 && t.left/t.rate < soonest {
			soonest, first = t.left/t.rate, i
		}
	}
	r.plans++
	if plan := r.plans; soonest < unbounded {
		r.world.After(time.Duration(soonest*float64(time.Second)), func() {
			if plan == r.plans {
				done := r.tasks[first].done
				r.change(func() { r.tasks = slices.Delete(r.tasks, first, first+1) })
				done()
			}
		})
	}
}

// queue does one thing at a time on a resource: it is a thread, or a connection.
type queue struct {
	on    *resource
	most  *float64
	used  float64 // ever
	items []item  // the first is under way
}

// item starts when its turn comes, and says how much it needs and what follows.
type item struct {
	came  time.Duration
	start func() (amount float64, done func())
}

func (q *queue) push(start func() (amount float64, done func())) {
	q.items = append(q.items, item{q.on.world.Elapsed(), start})
	if len(q.items) == 1 {
		q.next()
	}
}

// add is push for an amount that is known beforehand.
func (q *queue) add(amount float64, done func()) {
	q.push(func() (float64, func()) { return amount, done })
}

func (q *queue) next() {
	amount, done := q.items[0].start()
	q.on.use(amount, q.most, func() {
		q.used += amount
		done()
		q.items[0] = item{}
		if q.items = q.items[1:]; len(q.items) > 0 {
			q.next()
		}
	})
}

// wait returns how long the oldest item has been there.
func (q *queue) wait() time.Duration {
	if len(q.items) == 0 {
		return 0
	}
	return q.on.world.Elapsed() - q.items[0].came
}
