package gateway_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
)

func TestARevocationWithATypoStillRevokes(t *testing.T) {
	withPhone(t, func(p phone) {
		t := p.t
		shop := addToken(t, p.path, access.Token{Name: "shop"})
		sound, _ := os.ReadFile(p.path)
		save := func(text string, wantProblem bool) {
			if err := os.WriteFile(p.path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Second)
			synctest.Wait()
			_, status := post(t, &http.Transport{DialContext: p.Dial, DisableKeepAlives: true}, base+"Status", "", "{}")
			if strings.Contains(status, "tokens.json") != wantProblem {
				t.Errorf("the status is %s", status)
			}
		}
		save(string(sound), false)
		streams := []*terminal{openTerminal(t, p.Network, shop), openTerminal(t, p.Network, p.mint("old", time.Hour))}
		save(strings.Replace(string(sound), `"revoked": []`, `"revoked": ["phone",]`, 1), true)
		for _, term := range streams {
			term.send(spendRequest(1, p.Spend(1, "bob")))
			wantRefusal(t, term.after(moment, outcomes{1: refused})[1], pb.Refusal_REFUSAL_UNAUTHORIZED)
		}
		save(string(sound), false)
		for _, term := range streams {
			term.wantEnded()
		}
		term := openTerminal(t, p.Network, shop)
		term.send(spendRequest(2, p.Spend(2, "bob")))
		term.after(moment, outcomes{2: accepted})
	})
}
