package setup

import (
	"crypto/tls"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/proof"
)

// What another process can see at any moment is what a kill or a full disk can leave.
func TestAGatewayIsNeverWithoutAKeyWhileItIsRenewed(t *testing.T) {
	operator, gateway := &config.Folder{Dir: t.TempDir()}, t.TempDir()
	ca, err := NewAuthority(operator.Dir)
	if err != nil {
		t.Fatal(err)
	}
	operator.Network = &proof.Network{CA: ca}
	renew := func() {
		if err := IssueCertificate(operator, gateway, []string{"gateway.example"}); err != nil {
			t.Error(err)
		}
	}
	renew()
	key := filepath.Join(gateway, config.TLSKeyFile)
	var done atomic.Bool
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for !done.Load() {
			if !config.Exists(key) {
				t.Error("the gateway had no key")
				return
			}
		}
	})
	for range 10 {
		renew()
	}
	done.Store(true)
	watcher.Wait()
	if _, err := tls.LoadX509KeyPair(filepath.Join(gateway, config.TLSCertFile), key); err != nil {
		t.Error(err)
	}
}
