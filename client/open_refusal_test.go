package client_test

import (
	"flag"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/test/bubble"
)

// A wallet's request waits in the first gateway, which is cut off. The wallet restarts, and is refused at the second.
func TestOpenAnHonestGatewayDoesNotPassOnASpendThatWasRefusedSince(t *testing.T) {
	if flag.Lookup("open").Value.String() != "true" {
		t.Skip("a known issue; -open runs it")
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, client.Options{})
		spend := w.SpendIn(0, 127, "voucher")
		w.Do(func() { w.Lose = func(from, _ string, _ any) bool { return from == "gateway-0" } })
		body := fmt.Sprintf(`{"owner":"%v","source":"%v","payload":"%v","signature":"%x"}`, spend.Owner(), spend.Source(), spend.Payload(), spend.Signature())
		go func() { // the wallet loses power, so its call is neither closed nor repeated
			caller := http.Client{Transport: &http.Transport{DialContext: w.Dial, DisableKeepAlives: true}}
			if response, err := caller.Post(w.Public().Gateways[0]+"/keelstone.v1.Gateway/Spend", "application/json", strings.NewReader(body)); err == nil {
				response.Body.Close()
			}
		}()
		time.Sleep(100 * time.Millisecond)

		w.refuse(wire.NoQuorum)
		restarted, err := client.New(w.Public(), client.Options{Gateways: w.Public().Gateways[1:], Dial: w.Dial, Timeout: 300 * time.Millisecond})
		w.must(err)
		defer restarted.Close()
		r, _ := restarted.Spend(t.Context(), spend)
		w.want(r, client.Refused, client.NoQuorum)

		w.refuse(0)
		w.Do(func() { w.Lose = nil })
		w.Elect(0, 1)
		w.Every(time.Second, w.Certify)
		time.Sleep(12 * time.Second)
		if r, _ := w.client.Lookup(t.Context(), spend.StateID(), 0); r.Outcome != client.Unspent {
			t.Errorf("the refused spend's state is %v", r.Outcome)
		}
	})
}
