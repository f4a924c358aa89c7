package access

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAChangedQuotaCountsWhatWasUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for quota, left := range map[int]float64{0: 0, 50: 0, 90: 10, 200: 120} {
			old := allowance{}.retuned(1, 1, 100)
			old.quota.AllowN(time.Now(), 80)
			if got := old.retuned(1, 1, quota).quota.Tokens(); got != left {
				t.Errorf("after 80 spends, a quota of %d leaves %v", quota, got)
			}
		}
	})
}
