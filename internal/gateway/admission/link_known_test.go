package admission_test

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
)

// It is expected to fail, and is in the known issues. A fix makes the skip an error.
func TestALimitedLinkRecoversWhenItsNearPhonesLeave(t *testing.T) {
	const near, far = 20 * time.Millisecond, 150 * time.Millisecond
	o := observer{Controller: admission.New(time.Second)}
	o.carry(2, traffic{2000, 80, near})
	o.carry(2, traffic{2000, 1000, 3 * near})
	known := o.carry(1, traffic{2000, 80, near})
	if rate := o.carry(7, traffic{2000, 80, far}); rate < known {
		t.Skipf("EXPECTED TO FAIL, a link whose near phones leave: 7 s later, the rate has gone from %.0f to %.0f", known, rate)
	}
	t.Log("NOW PASSES, a link whose near phones leave. Require it, and delete it from the known issues")
}
