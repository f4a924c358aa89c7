package floors

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

func TestADeletedApprovalStaysWithdrawnThoughItHasNoSerial(t *testing.T) {
	for _, serial := range []int64{0, SerialAfter(0)} {
		book := Open(simloop.New(1, simloop.Options{}).AddStub("certifier-0", func(roster.Node, any) {}).Env)
		if book.Withdraw(Committee); !book.Counts(Committee, serial) {
			t.Fatalf("a first approval with serial %d does not count", serial)
		}
		if book.Withdraw(Committee); book.Counts(Committee, serial) {
			t.Errorf("the approval with serial %d counts again", serial)
		}
		if !book.Counts(Committee, SerialAfter(serial)) {
			t.Errorf("the one after serial %d does not count", serial)
		}
	}
}
