package turns

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/datagram"
)

// door is a room whose pace the test sets. Its usual pace is ten a second.
type door struct {
	*Room
	now  time.Time
	rate float64
}

func newDoor(secret string) *door {
	d := &door{now: epoch}
	d.Room = New([]byte(secret), func() (now, usual float64, jammed bool) { return d.rate, 10, false })
	return d
}

func (d *door) knock(ticket datagram.Ticket, patience time.Duration) datagram.Summons {
	m, _ := datagram.Parse(datagram.NewKnock(datagram.ID{}, ticket, patience))
	return d.Knock(d.now, m)
}

// fill has so many phones join, and returns what the last was told.
func (d *door) fill(phones int) (last datagram.Summons) {
	for range phones {
		last = d.knock(datagram.Ticket{}, time.Hour)
	}
	return last
}

func TestAnEmptyRoomCallsAPhoneAtOnce(t *testing.T) {
	d := newDoor("secret")
	d.rate = 10
	if s := d.fill(1); s.Call != datagram.ComeIn || s.Wait != 0 || !d.Admits(d.now, datagram.ID{1}, s.Ticket) {
		t.Errorf("got %+v", s)
	}
}

func TestAPhoneThatCannotWaitIsToldHowLongAndTakesNoPlace(t *testing.T) {
	d := newDoor("secret")
	d.fill(1000)
	for range 2 {
		s := d.knock(datagram.Ticket{}, 10*time.Second)
		if s.Call != datagram.GiveUp || s.Ticket != (datagram.Ticket{}) || s.Expected != 100*time.Second {
			t.Errorf("got %+v", s)
		}
	}
}

func TestOnlyItsOwnCalledTicketGetsAPhoneIn(t *testing.T) {
	d, other := newDoor("secret"), newDoor("another secret")
	called, foreign := d.fill(1).Ticket, other.fill(1).Ticket
	waiting := d.fill(1000)
	shown := []datagram.Ticket{{}, foreign, waiting.Ticket}
	for bit := range 8 * len(called) {
		altered := called
		altered[bit/8] ^= 1 << (bit % 8)
		shown = append(shown, altered)
	}
	for _, ticket := range shown {
		if d.Admits(d.now, datagram.ID{1}, ticket) || d.Enter(datagram.ID{1}) {
			t.Errorf("%x got in", ticket)
		}
		if s := d.knock(ticket, time.Hour); s.Expected < waiting.Expected {
			t.Errorf("%x passed the line: %+v", ticket, s)
		}
	}
	if !d.Admits(d.now, datagram.ID{1}, called) || d.Admits(d.now.Add(grace), datagram.ID{2}, called) {
		t.Error("the called ticket is not good for exactly its time")
	}
}

func TestATurnGetsTwoSpendsInHoweverItIsShared(t *testing.T) {
	d := newDoor("secret")
	d.rate = 1000
	tickets, admitted, entered := []datagram.Ticket{d.fill(1).Ticket}, 0, 0
	for range 3 { // each knock draws another ticket for the same turn
		d.now = d.now.Add(time.Second)
		tickets = append(tickets, d.knock(tickets[0], time.Hour).Ticket)
	}
	for i := range 100 {
		if d.Admits(d.now, datagram.ID{byte(i)}, tickets[i%len(tickets)]) {
			admitted++
		}
	}
	for i := range 200 {
		if d.Enter(datagram.ID{byte(i / 2)}) {
			entered++
		}
	}
	if entered != maxSpends || admitted >= maxUses {
		t.Errorf("%d tries were admitted, and %d spends", admitted, entered)
	}
	d.rate = 0
	if end := d.fill(1000); d.knock(tickets[0], time.Hour).Expected < end.Expected {
		t.Error("it kept its place")
	}
}

func TestNothingIsKeptForAPhoneThatWaits(t *testing.T) {
	d := newDoor("secret")
	d.fill(30_000) // so that the next ones are told to come in a second that is booked already
	knock, _ := datagram.Parse(datagram.NewKnock(datagram.ID{}, datagram.Ticket{}, time.Hour))
	if allocations := testing.AllocsPerRun(1000, func() { d.Knock(d.now, knock) }); allocations > 0 || len(d.uses.newer) > 11 || len(d.counted.newer) > 0 {
		t.Errorf("%v allocations, and %d and %d entries", allocations, len(d.uses.newer), len(d.counted.newer))
	}
}

func BenchmarkKnock(b *testing.B) {
	r := New(nil, func() (now, usual float64, jammed bool) { return 0, 1e6, false })
	knock, _ := datagram.Parse(datagram.NewKnock(datagram.ID{}, datagram.Ticket{}, time.Hour))
	for b.Loop() {
		r.Knock(epoch, knock)
	}
}

// Calls that lead to no spend in time are overbooked, so their holder has many times the pace in tickets.
func TestHoardedTurnsComeInNoFasterThanThePace(t *testing.T) {
	for _, late := range []int{5, 50} {
		d := newDoor("secret")
		d.rate = 10
		const seconds = 120
		var hoard [seconds][]datagram.Ticket
		ids, entered := new(sale), 0
		for second := range seconds {
			for range 1000 {
				d.now = d.now.Add(time.Millisecond)
				if s := d.knock(datagram.Ticket{}, time.Second); s.Call == datagram.ComeIn {
					hoard[second] = append(hoard[second], s.Ticket)
				}
			}
			for _, ticket := range slices.Repeat(hoard[(second+seconds-late)%seconds], maxSpends) {
				if id := ids.newID(); d.Admits(d.now, id, ticket) && d.Enter(id) {
					entered++
				}
			}
		}
		if most := 1.5 * d.rate * seconds; entered == 0 || float64(entered) > most {
			t.Errorf("%d s late, %d spends came in ahead of others, and the pace allows %v", late, entered, d.rate*seconds)
		}
	}
}
