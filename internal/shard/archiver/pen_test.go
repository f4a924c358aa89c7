package archiver

import (
	"errors"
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
		if err := p.look(t.Context(), v, a.RoundsChain(), 0, 1); err != nil {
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

// A volume that is unmounted leaves an empty folder, which takes writes.
func TestNoRunIsWrittenToAPlaceThatHasNoLabel(t *testing.T) {
	place := new(buckettest.Memory)
	unmount := place.Snapshot()
	a, err := archive.Claim(t.Context(), place, proof.Hash{})
	if err != nil {
		t.Fatal(err)
	}
	var p pen
	written := 0
	write := func(round uint64) error {
		return p.append(t.Context(), view{archive: a}, archive.Link{First: round, Last: round}, func() (int, error) {
			written++
			return 0, nil
		})
	}
	if err := write(1); err != nil {
		t.Fatal(err)
	}
	unmount()
	if err := write(2); !errors.Is(err, archive.ErrMissing) || written != 1 || p.head.Last != 1 {
		t.Fatalf("it wrote %d runs, up to round %d: %v", written, p.head.Last, err)
	}
}
