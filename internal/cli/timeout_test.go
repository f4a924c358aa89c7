package cli_test

import (
	"fmt"
	"testing"

	"keelstone.example/keelstone/internal/cli"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
)

// The second spend is sent just after a round has closed.
func TestTheDefaultTimeoutOutlastsALongRound(t *testing.T) {
	simhost.Test(t, cli.Run, func(t *testing.T) {
		n := testnet.Start(t, testnet.Config{Dir: t.TempDir(), Init: []string{"--replicas", "1", "--archive", "none", "--round", "20s"}})
		key := n.Path("wallet.key")
		n.MustRun("keygen", "--out", key)
		for i := range 2 {
			hash := fmt.Sprintf("%064d", i+1)
			n.MustRun("spend", "--network", n.File(), "--key", key, "--source", hash, "--payload", hash)
		}
	})
}
