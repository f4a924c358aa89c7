package turns

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/datagram"
)

const (
	capacity = 300 // spends a second
	step     = 10 * time.Millisecond
	// A spend takes leastWait if it finds no queue.
	leastWait = 2 * time.Second
)

// sale is a crowd of phones at one room, on a clock of its own. Behind the room
// is a window that is served at the capacity, and whose pace would fill it in 1.5 s.
type sale struct {
	room   *Room
	random *rand.Rand
	now    time.Duration
	later  map[time.Duration][]func()
	ids    uint64

	loss     float64
	stated   float64                      // what the gateway takes its capacity to be at first, in capacities
	rush     time.Duration                // for which phones come
	limit    func(second float64) float64 // on the pace, in capacities
	link     float64                      // the packets a second that reach the gateway, in capacities
	offered  float64                      // to that link, over about the last second
	stalled  bool
	down     bool
	usual    float64
	inFlight []*phone

	phones       []*phone
	served       []*phone
	knocks       map[time.Duration]int // in each second
	mostInFlight int
}

type phone struct {
	came, sent, served time.Duration
	firstTold          time.Duration
	ticket             datagram.Ticket
	// knocksLeft, unless it is negative, is how many it makes before it is gone. It then never spends.
	knocksLeft, misses int
}

var epoch = time.Unix(1_800_000_000, 0)

func newSale(stated float64) *sale {
	s := &sale{random: rand.New(rand.NewPCG(1, 2)), later: map[time.Duration][]func(){}, stated: stated, loss: 0.01, link: math.Inf(1)}
	s.rush, s.limit, s.knocks = time.Minute, func(float64) float64 { return math.Inf(1) }, map[time.Duration]int{}
	s.restart()
	return s
}

func (s *sale) restart() {
	s.usual = s.stated * capacity
	for old := s.room; s.room == old || old != nil && s.room.line.run == old.line.run; {
		s.room = New([]byte("secret"), func() (now, usual float64, jammed bool) { return s.pace(), s.usual, s.linkIsFull() })
	}
}

func (s *sale) pace() float64 {
	return min(max(3.7*capacity-float64(len(s.inFlight)), 0)/1.5, s.limit(s.now.Seconds())*capacity)
}

// arrives sends a packet towards the gateway.
func (s *sale) arrives() bool {
	s.offered++
	return !s.linkIsFull() || s.random.Float64() < s.link*capacity/s.offered
}

func (s *sale) linkIsFull() bool { return s.offered > s.link*capacity }

func (s *sale) after(d time.Duration, do func()) {
	at := (s.now + d + step).Truncate(step)
	s.later[at] = append(s.later[at], do)
}

// arrive has phones come for the rush, at a multiple of the capacity.
func (s *sale) arrive(times float64, knocks int) {
	for range int(times * capacity * s.rush.Seconds()) {
		s.after(time.Duration(s.random.Int64N(int64(s.rush))), func() {
			p := &phone{came: s.now, knocksLeft: knocks}
			if knocks < 0 {
				s.phones = append(s.phones, p)
			}
			s.knock(p)
		})
	}
}

func (s *sale) knock(p *phone) {
	if p.knocksLeft == 0 {
		return
	}
	if p.knocksLeft < 0 {
		s.knocks[s.now.Truncate(time.Second)]++
	} else {
		p.knocksLeft--
	}
	var reply datagram.Summons
	if m, _ := datagram.Parse(datagram.NewKnock(datagram.ID{}, p.ticket, 10*time.Minute)); !s.down && s.random.Float64() >= s.loss && s.arrives() {
		reply = s.room.Knock(epoch.Add(s.now), m)
	}
	if reply.Call == 0 || s.random.Float64() < s.loss {
		s.after(time.Second<<min(p.misses, 4), func() { s.knock(p) })
		p.misses++
		return
	}
	p.ticket, p.firstTold, p.misses = reply.Ticket, cmp.Or(p.firstTold, reply.Expected+1), 0
	switch {
	case reply.Call == datagram.ComeBack:
		s.after(reply.Wait, func() { s.knock(p) })
	case reply.Call == datagram.ComeIn && p.knocksLeft < 0:
		s.after(reply.Wait+100*time.Millisecond, func() { s.spend(p) })
	}
}

func (s *sale) newID() (id datagram.ID) {
	s.ids++
	binary.BigEndian.PutUint64(id[:], s.ids)
	return id
}

func (s *sale) spend(p *phone) {
	if !s.arrives() {
		s.after(time.Second/2, func() { s.spend(p) })
		return
	}
	if id := s.newID(); s.down || !s.room.Admits(epoch.Add(s.now), id, p.ticket) || !s.room.Enter(id) {
		s.after(time.Second, func() { s.knock(p) })
		return
	}
	p.sent, s.inFlight = s.now, append(s.inFlight, p)
}

func (s *sale) run() {
	for ; len(s.later) > 0 || len(s.inFlight) > 0; s.now += step {
		for _, do := range s.later[s.now] {
			do()
		}
		delete(s.later, s.now)
		s.offered *= 1 - step.Seconds()
		s.mostInFlight = max(s.mostInFlight, len(s.inFlight))
		for range int(capacity * step.Seconds()) {
			if !s.stalled && len(s.inFlight) > 0 && s.now-s.inFlight[0].sent >= leastWait {
				s.inFlight[0].served = s.now
				s.served, s.inFlight = append(s.served, s.inFlight[0]), s.inFlight[1:]
			}
		}
		s.usual += (max(min(s.pace(), capacity), capacity/10) - s.usual) * step.Seconds() / 3
	}
}

// outcome sums a sale up.
type outcome struct {
	unserved         int
	used             float64       // the share of the capacity, until 99% were served
	outOfOrder, told time.Duration // 99th percentiles; told is the error of the first wait that a phone heard
	knocks, inFlight float64       // for each phone; and the most, in seconds of the capacity
	storm            float64       // the most knocks in a second once the rush is over, in capacities
}

func (o outcome) String() string {
	return fmt.Sprintf("%d unserved; %.0f%% used; out of order by %v; told wrong by %v; %.2f knocks, and at most %.1f C; %.1f s in flight",
		o.unserved, 100*o.used, o.outOfOrder, o.told.Round(step), o.knocks, o.storm, o.inFlight)
}

func (s *sale) outcome() outcome {
	s.run()
	var displaced, misled []time.Duration
	for i, p := range slices.SortedStableFunc(slices.Values(s.served), func(a, b *phone) int { return cmp.Compare(a.came, b.came) }) {
		displaced, misled = append(displaced, (p.served-s.served[i].served).Abs()), append(misled, (p.sent-p.came-p.firstTold).Abs())
	}
	p99 := func(all []time.Duration) time.Duration { return slices.Sorted(slices.Values(all))[len(all)*99/100] }
	count, knocks, storm := float64(len(s.served)), 0, 0
	for second, n := range s.knocks {
		if knocks += n; second >= s.rush {
			storm = max(storm, n)
		}
	}
	return outcome{
		len(s.phones) - len(s.served), 0.99 * count / capacity / s.served[len(s.served)*99/100].served.Seconds(),
		p99(displaced), p99(misled), float64(knocks) / count, float64(s.mostInFlight) / capacity, float64(storm) / capacity,
	}
}

func TestACrowdIsServedInOrderAtTheCapacity(t *testing.T) {
	inOrder := outcome{used: 0.97, outOfOrder: 6 * time.Second, knocks: 5}
	nearlyInOrder := outcome{used: 0.92, outOfOrder: 20 * time.Second, knocks: 6}
	inAnyOrder := outcome{used: 0.8, outOfOrder: time.Hour, knocks: 8}
	for _, c := range []struct {
		name    string
		stated  float64
		trouble func(*sale)
		worst   outcome
	}{
		{"nothing goes wrong", 1, func(*sale) {}, inOrder},
		{"the capacity is thought a fifth", 0.2, func(*sale) {}, inOrder},
		{"the capacity is thought fivefold", 5, func(*sale) {}, inOrder},
		{"a third never come back", 1, func(s *sale) { s.arrive(1.65, 1) }, inOrder},
		{"a fifth of the packets are lost", 1, func(s *sale) { s.loss = 0.2 }, outcome{used: 0.97, outOfOrder: time.Minute, knocks: 7}},
		{"certification stops for 10 s", 1, func(s *sale) {
			s.after(30*time.Second, func() { s.stalled = true })
			s.after(40*time.Second, func() { s.stalled = false })
		}, nearlyInOrder},
		{"the gateway restarts in the rush", 1, restartAt(30 * time.Second), nearlyInOrder},
		{"the gateway restarts after it", 1, restartAt(90 * time.Second), nearlyInOrder},
		{"hoarders take four turns in five", 1, func(s *sale) { s.arrive(13, 1) }, nearlyInOrder},
		{"they come back once", 1, func(s *sale) { s.arrive(13, 2) }, inAnyOrder},
		{"they are called, and send nothing", 1, func(s *sale) { s.arrive(13, 100) }, inAnyOrder},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newSale(c.stated)
			s.arrive(3.3, -1)
			c.trouble(s)
			got := s.outcome()
			t.Log(got)
			if got.unserved > 0 || got.used < c.worst.used || got.outOfOrder > c.worst.outOfOrder || got.knocks > c.worst.knocks || got.inFlight > 6 {
				t.Errorf("want at worst %v", c.worst)
			}
		})
	}
}

func TestALineWhosePaceChangesLeavesNoGapAndNoStormOfKnocks(t *testing.T) {
	for _, c := range []struct {
		name  string
		rush  time.Duration
		limit func(second float64) float64
		worst outcome
	}{
		{"it starts low", time.Minute, coldStart, outcome{used: 0.95, outOfOrder: 10 * time.Second, storm: 8}},
		{"the rush is short too", 12 * time.Second, coldStart, outcome{used: 0.8, outOfOrder: time.Minute, storm: 11}},
		{"it falls to a fifth for a while", time.Minute, slowSpell, outcome{used: 0.84, outOfOrder: time.Hour, storm: 10}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newSale(min(c.limit(0), 1))
			s.rush, s.limit = c.rush, c.limit
			s.arrive(3.3, -1)
			got := s.outcome()
			t.Log(got)
			if got.unserved > 0 || got.used < c.worst.used || got.outOfOrder > c.worst.outOfOrder || got.storm > c.worst.storm {
				t.Errorf("want at worst %v", c.worst)
			}
		})
	}
}

func TestKnocksDoNotKeepALinkFull(t *testing.T) {
	for _, c := range []struct {
		link, pace float64 // the second while the link is full
		worst      outcome
	}{
		{10, 0.05, outcome{used: 0.95, knocks: 5}},
		{6.4, 0.25, outcome{used: 0.9, knocks: 4}},
		{6.4, 0.05, outcome{used: 0.9, knocks: 4}},
		{4, 0.25, outcome{used: 0.7, knocks: 7}},
	} {
		t.Run(fmt.Sprintf("%v C, and a pace of %v C", c.link, c.pace), func(t *testing.T) {
			t.Parallel()
			s := newSale(1)
			s.link, s.limit = c.link, func(float64) float64 {
				if s.linkIsFull() {
					return c.pace
				}
				return math.Inf(1)
			}
			s.arrive(3.3, -1)
			got := s.outcome()
			t.Log(got)
			if got.unserved > 0 || got.used < c.worst.used || got.knocks > c.worst.knocks {
				t.Errorf("want at worst %v", c.worst)
			}
		})
	}
}

// coldStart has the pace grow from an eighth of the capacity, as at a gateway that has been idle.
func coldStart(second float64) float64 { return math.Pow(1.3, max(second-2, 0)) / 8 }

func slowSpell(second float64) float64 {
	if second >= 70 && second < 100 {
		return 0.2
	}
	return math.Inf(1)
}

func restartAt(at time.Duration) func(*sale) {
	return func(s *sale) {
		s.after(at, func() { s.down = true })
		s.after(at+3*time.Second, func() { s.down = false; s.restart() })
	}
}
