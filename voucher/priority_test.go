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

func TestSyncLeavesAPhoneItsBurst(t *testing.T) {
	inTown(t, func(n *town) {
		all, small := n.addToken("all", "--rate", "10000"), n.addToken("phone", "--rate", "2", "--burst", "100")
		time.Sleep(3 * time.Second)
		n.client = n.connect(client.Options{Token: all})
		n.issuer.client = n.client
		payer, phone := n.purse(n.euro.Of(1), 3*MaxLegs), n.wallet()
		must(phone.Issue(n.ctx, Terms{Issuer: phone.Issuer()}.Of(1), 100))
		phone.client = n.connect(client.Options{Token: small})
		must(phone.Sync(n.ctx))
		n.pay(payer, phone, n.euro.Of(MaxLegs))
	}, "--replicas", "1")
}

func TestSyncKeepsAFasterTokensPace(t *testing.T) {
	inTown(t, func(n *town) {
		token := n.addToken("till")
		time.Sleep(3 * time.Second)
		must(n.issuer.Issue(n.ctx, n.euro.Of(1), 300))
		n.issuer.client = n.connect(client.Options{Token: token})
		began := time.Now()
		if must(n.issuer.Sync(n.ctx)); time.Since(began) > 10*time.Second {
			n.Errorf("300 lookups at 100 a second took %v", time.Since(began))
		}
	}, "--shards", "1", "--replicas", "1")
}
