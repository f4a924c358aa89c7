package cli

import (
	"os"
	"testing"

	"github.com/tidwall/gjson"

	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/test/known"
)

// The peers remember only the serial of the revocation. An old copy that gains a checker signs its list with the next one.
func TestOpenARevocationByDisputeOutranksAnAmendedOldList(t *testing.T) {
	known.Skip(t)
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.replaceKeyFromASpareFolder("checker-3-0")
		revocation, _ := u.load(robbedSeat).CheckersApproval() // which complains of the dispute
		former, err := os.ReadFile(u.path("former.json"))
		u.check(err)
		if floors.Reaches(floors.SerialJustAfter(gjson.GetBytes(former, "serial").Int()), revocation.Serial) {
			t.Error("the old list, with the robbed key, would count again")
		}
	})
}
