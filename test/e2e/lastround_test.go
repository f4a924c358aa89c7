package e2e

import (
	"fmt"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

func TestAP256OwnerSpendsWithALastRoundAndTheLogIsReadAgain(t *testing.T) {
	n := start(t)
	key, file := n.Path("phone.key"), n.Path("proof.json")
	n.ask(exitDone, "keygen", "--scheme", "p256", "--out", key)
	until := func(round any) []string {
		return []string{"--key", key, "--out", file, "--last-round", fmt.Sprint(round)}
	}

	n.spend(exitRefused, "voucher", "bob", until(0)...).is("outcome", "refused")
	n.spend(exitExpired, "voucher", "bob", until(1)...).is("outcome", "expired", "dead", true)
	n.client("verify", file).is("outcome", "expired", "dead", true)
	certified := n.spend(exitDone, "voucher", "bob", until(1_000_000)...)
	n.client("verify", file).is("outcome", "certified", "state_id", certified.text("state_id"))

	everyone := n.Nodes("")
	testnet.Kill(everyone...)
	for _, node := range everyone {
		node.Start()
	}
	n.spend(exitConflict, "voucher", "carol", "--key", key).is("payload", hash("bob"), "round", certified.number("round"))
}
