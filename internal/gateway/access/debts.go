package access

import (
	"cmp"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// debts holds what the devices that one row of a deviceTable has forgotten had used of their quotas.
//
// All rows together take 16 MiB, for two million devices. One spend of the default quota is
// owed for 86 s, so that covers about 20,000 new devices a second. Beyond it the debt that
// ends first is forgiven, which never counts against a device.
type debts [32][8]debt

// debt is a device's tag, and the Unix second by which its quota is whole again.
type debt struct{ tag, until uint32 }

func (d *debts) near(tag uint32) []debt { return d[tag%uint32(len(d))][:] }

// keep notes the quota of a device that is being forgotten.
func (d *debts) keep(tag uint32, quota *rate.Limiter, now time.Time) {
	used := float64(quota.Burst()) - quota.TokensAt(now)
	if used <= 0 || quota.Limit() <= 0 {
		return
	}
	near, until := d.near(tag), uint32(now.Unix())+1+uint32(math.Ceil(used/float64(quota.Limit())))
	first := slices.MinFunc(near, func(a, b debt) int { return cmp.Compare(a.until, b.until) })
	if first.until < until {
		near[slices.Index(near, first)] = debt{tag, until}
	}
}

// collect takes any debt of a device that has come back out of its new quota.
func (d *debts) collect(tag uint32, quota *rate.Limiter, now time.Time) {
	near := d.near(tag)
	i := slices.IndexFunc(near, func(owed debt) bool { return owed.tag == tag })
	if i < 0 {
		return
	}
	used := min(time.Unix(int64(near[i].until), 0).Sub(now).Seconds()*float64(quota.Limit()), float64(quota.Burst()))
	near[i] = debt{}
	if used > 0 {
		// Only whole spends can be taken, so they are dated back by the part that has refilled.
		whole := math.Ceil(used)
		quota.AllowN(now.Add(-time.Duration((whole-used)/float64(quota.Limit())*float64(time.Second))), int(whole))
	}
}
