package voucher

import (
	"testing"
	"time"

	"keelstone.example/keelstone/client"
)

// The token's burst is smaller than the deal, so the lookups that settle it are refused at first.
func TestSyncDoesNotGiveWayToItself(t *testing.T) {
	inTown(t, func(n *town) {
		token := n.addToken("tight", "--rate", "100", "--burst", "7")
		phone := n.issuer
		must(phone.Issue(n.ctx, n.euro.Of(1), MaxLegs))
		p := n.abandoned(phone, n.euro.Of(MaxLegs))
		n.awaitRound(p.last)
		phone.client = n.connect(client.Options{Token: token})
		began := time.Now()
		if open := must(phone.Sync(n.ctx)); open != 0 || time.Since(began) >= pressedFor {
			n.Errorf("with no other call, Sync took %v and left %d deals open", time.Since(began), open)
		}
	})
}
