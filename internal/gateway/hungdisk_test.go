package gateway_test

import (
	"sync/atomic"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/internal/sys/disk"
)

type hungDisk struct {
	disk.FS
	waiting atomic.Int32
	thawed  <-chan struct{}
}

func (d *hungDisk) Create(name string) (disk.File, error) {
	d.waiting.Add(1)
	<-d.thawed
	return d.FS.Create(name)
}

func TestAHungDiskDelaysNoRevocation(t *testing.T) {
	withTokens(t, func(t *testing.T, n *gatewaytest.Network, path string) {
		shop, files := addToken(t, path, access.Token{Name: "shop"}), &hungDisk{FS: disk.NewMem(), thawed: t.Context().Done()}
		n.Start(0, gateway.Config{TokensFile: path, Files: files})
		term := openTerminal(t, n, shop)
		n.HandOver()
		n.Certify()
		time.Sleep(3 * time.Second)
		if err := access.RevokeToken(path, "shop"); err != nil || files.waiting.Load() != 1 {
			t.Fatalf("%d writes hang, and revoking gave %v", files.waiting.Load(), err)
		}
		time.Sleep(2 * time.Second)
		term.send(spendRequest(1, n.Spend(1, "bob")))
		wantRefusal(t, term.after(moment, outcomes{1: refused})[1], pb.Refusal_REFUSAL_UNAUTHORIZED)
	})
}
