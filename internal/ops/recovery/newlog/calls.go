package newlog

import (
	"reflect"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// calls is the messages for one node. Each takes a call of its own, one at a time, and over a long link a
// call outlasts the pause after which its message is repeated. So only the newest message of each kind waits.
type calls struct {
	current any // nil if no call is under way
	waiting []any
}

func (c *calls) add(m any) {
	if reflect.DeepEqual(m, c.current) {
		return
	}
	if i := slices.IndexFunc(c.waiting, func(old any) bool { return supersedes(m, old) }); i >= 0 {
		c.waiting[i] = m
	} else {
		c.waiting = append(c.waiting, m)
	}
}

// supersedes is false for the announcements of two rounds, since a certifier may need both.
func supersedes(m, old any) bool {
	announced, isRound := m.(*wire.Certified)
	earlier, wasRound := old.(*wire.Certified)
	if isRound && wasRound {
		return announced.Round.Header == earlier.Round.Header
	}
	return reflect.TypeOf(m) == reflect.TypeOf(old)
}

// next returns the message to send now, if any. It is current until that is set to nil.
func (c *calls) next() (m any, ok bool) {
	if c.current != nil || len(c.waiting) == 0 {
		return nil, false
	}
	c.current, c.waiting = c.waiting[0], c.waiting[1:]
	return c.current, true
}
