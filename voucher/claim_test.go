package voucher

import "testing"

func TestAChipsClaimIsTheWalletsOnItsOtherDevices(t *testing.T) {
	inTown(t, func(n *town) {
		link, tablet := n.links(n.euro.Of(5), 1)[0], n.wallet()
		want(n, n.withChip(tablet, "phone").Claim(n.ctx, link), nil)
		want(n, tablet.Claim(n.ctx, link), nil)
		want(n, n.wallet().Claim(n.ctx, link), ErrClaimed)
	}, "--shards", "1", "--replicas", "1")
}
