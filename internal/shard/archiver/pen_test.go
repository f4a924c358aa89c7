package archiver

import (
	"log/slog"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
)

// A server that hangs gives no error, only a long time between two looks.
func TestTimeInWhichTheArchiveHungDoesNotCountAsStandingStill(t *testing.T) {
	a, err := archive.Claim(t.Context(), new(buckettest.Memory), proof.Hash{})
	if err != nil {
		t.Fatal(err)
	}
	var p pen
	look := func(now time.Duration) role {
		v := view{env: loop.Env{Log: slog.New(slog.DiscardHandler)}, now: now}
		if err := p.look(t.Context(), v, a.RoundsChain(), true); err != nil {
			t.Fatal(err)
		}
		return p.role
	}
	for _, second := range []int{1, 3, 100, 102, 104} {
		if look(time.Duration(second)*time.Second) != watching {
			t.Fatalf("a follower stood in at second %d", second)
		}
	}
	if look(106*time.Second) != standingIn {
		t.Fatal("no follower stood in")
	}
}
