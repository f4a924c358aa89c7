package changes

import (
	"errors"
	"testing"
	"time"
)

func TestACopyGoesOnOnlyWhileItGainsOnTheOriginal(t *testing.T) {
	var c archiveCopy
	for _, took := range []time.Duration{time.Hour, time.Minute} {
		if err := c.judgePass(took); !errors.Is(err, errCopyBehind) {
			t.Fatalf("after a pass of %v: %v", took, err)
		}
	}
	if err := c.judgePass(2 * time.Minute); err == nil || errors.Is(err, errCopyBehind) {
		t.Fatalf("after a longer pass: %v", err)
	}
}
