package wire

import "testing"

// Register refuses a type that is not listed. This is the other direction.
func TestEveryListedMessageHasOneKindAndOneType(t *testing.T) {
	for _, l := range messages {
		switch s := byKind[l.kind]; {
		case s == nil:
			t.Errorf("%s is listed, but nothing registers it", l.name)
		case s.name != l.name:
			t.Errorf("%s and %s share kind %d", s.name, l.name, l.kind)
		case len(l.senders) == 0:
			t.Errorf("nobody may send %s", l.name)
		}
	}
	if len(byType) != len(messages) {
		t.Errorf("%d types are registered for %d lines", len(byType), len(messages))
	}
}
