package gateway_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

func TestOnlyAForgersSpendsAreMarkedAndOnlyForAWhile(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		forgerToken, shopToken := addToken(t, path, access.Token{Name: "forger"}), addToken(t, path, access.Token{Name: "shop"})
		n.Start(0, gateway.Config{TokensFile: path})
		forger, shop, marked := openTerminal(t, n, forgerToken), openTerminal(t, n, shopToken), map[proof.Hash]bool{}
		n.Do(func() {
			n.Lose = func(_, _ string, m any) bool {
				if submit, ok := m.(*wire.Submit); ok {
					for i, s := range spendbatch.Batch(submit.Data).All() {
						marked[s.StateID()] = i < len(submit.Suspects) && submit.Suspects[i]
					}
				}
				return false
			}
		})
		forgeries := outcomes{}
		for tag := range uint64(32) { // so that each dispatcher gets one
			forgery := n.Spend(tag, "bob")
			forgery[proof.SpendPayloadOffset]++
			forger.send(spendRequest(tag, forgery))
			forgeries[tag] = refused
		}
		forger.after(time.Second, forgeries)

		// A marked spend is accepted as any other, and the owner of a forged state is not marked.
		sound, own, later := n.Spend(uint64(0), "bob"), n.Spend("own", "bob"), n.Spend("later", "bob")
		shop.send(spendRequest(1, sound))
		forger.send(spendRequest(100, own))
		shop.after(time.Second, outcomes{1: accepted})
		forger.after(0, outcomes{100: accepted})
		n.Certify()
		forger.after(time.Second, outcomes{100: certified})
		for range 60 {
			n.Certify()
			time.Sleep(time.Second)
		}
		forger.send(spendRequest(101, later))
		forger.after(time.Second, outcomes{101: accepted})
		n.Do(func() {
			if marked[sound.StateID()] || !marked[own.StateID()] || marked[later.StateID()] {
				t.Errorf("the shop's: %v; the forger's: %v, and later %v", marked[sound.StateID()], marked[own.StateID()], marked[later.StateID()])
			}
		})
	})
}
