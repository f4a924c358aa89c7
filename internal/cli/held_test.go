package cli

import (
	"context"
	"net"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// After a full stop no gateway knows an old round's hash, so it comes from a replica's history.
func TestAPhoneWithNoHTTPSIsServedAfterAFullStop(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("")
		network, err := proof.LoadNetwork(u.path("net/network.json"))
		u.check(err)
		pay := func(voucher string) {
			phone, err := client.New(network, client.Options{
				Sent: client.Folder(u.path("phone")), Calls: client.Datagrams,
				Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
			})
			u.check(err)
			defer phone.Close()
			spend := proof.SignSpend(network.ID, chaintest.Key("owner"), chaintest.Hash(voucher), chaintest.Hash("shop"))
			if r, err := phone.Spend(t.Context(), spend); r.Outcome != client.Certified {
				t.Fatalf("%s is %v, %v: %s", voucher, r.Outcome, err, r.Reason)
			}
		}
		pay("the first")
		time.Sleep(3 * time.Second)
		up.interrupt()
		time.Sleep(time.Minute)
		u.start("up --dir net").await("ready")
		pay("the second")
	})
}
