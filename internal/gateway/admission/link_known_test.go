package admission_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/test/known"
)

// It is expected to fail, and is in the known issues.
func TestALimitedLinkRecoversWhenItsNearPhonesLeave(t *testing.T) {
	const near, far = 20 * time.Millisecond, 150 * time.Millisecond
	o := observer{Controller: newController()}
	o.carry(2, traffic{2000, 80, near})
	o.carry(2, traffic{2000, 1000, 3 * near})
	before := o.carry(1, traffic{2000, 80, near})
	rate := o.carry(7, traffic{2000, 80, far})
	known.Check(t, rate >= before, "7 s later, the rate has gone from %.0f to %.0f", before, rate)
}
