package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

// Its client can then ask another gateway, though it has no budget left to ask two at once.
func TestAnIsolatedGatewayEndsASpendThatIsOnlyMarked(t *testing.T) {
	endsAMarkedSpendWhenCutOff(t, (*gatewaytest.Network).SetApart)
}

func TestAGatewayInNoSiteEndsAMarkedSpendWhenItHearsNoNode(t *testing.T) {
	endsAMarkedSpendWhenCutOff(t, func(*gatewaytest.Network) {})
}

func endsAMarkedSpendWhenCutOff(t *testing.T, layOut func(*gatewaytest.Network)) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		layOut(n)
		n.Start(0, gateway.Config{})
		markOnly(n)
		time.AfterFunc(time.Second, func() {
			n.Do(func() { n.Lose = func(string, string, any) bool { return true } })
		})
		began, transport := time.Now(), &http.Transport{DialContext: n.Dial, DisableKeepAlives: true}
		request := strings.NewReader(spendJSON(n.Spend(1, "bob"), ""))
		response, err := (&http.Client{Transport: transport}).Post("http://127.0.0.1:7400/keelstone.v1.Gateway/Spend", "application/json", request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		if took := time.Since(began); took < time.Second || took > 3*time.Second || !strings.Contains(string(answer), "OUTCOME_UNKNOWN") {
			t.Fatalf("after %v: %s", took, answer)
		}
	})
}
