package access

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// deviceTable holds a fixed number of devices, however many have been seen.
//
// A device that has used little of its limits is as good as new, so forgetting it
// loses nothing but its checked token. A newcomer therefore takes the place of the
// one in its row that has used least, and an abuser is the last to be forgotten.
type deviceTable struct {
	seed maphash.Seed // so that nobody can choose whose row to share
	rows []deviceRow
}

const deviceRows, devicesInRow = 1 << 13, 4

type deviceRow struct {
	mu      sync.Mutex
	devices [devicesInRow]*Caller
}

func newDeviceTable() deviceTable {
	return deviceTable{maphash.MakeSeed(), make([]deviceRow, deviceRows)}
}

func (t deviceTable) row(name deviceName) *deviceRow {
	return &t.rows[maphash.Comparable(t.seed, name)%uint64(len(t.rows))]
}

// find returns a device, or nil.
func (t deviceTable) find(name deviceName) *Caller {
	row := t.row(name)
	row.mu.Lock()
	defer row.mu.Unlock()
	return row.find(name)
}

func (r *deviceRow) find(name deviceName) *Caller {
	for _, c := range r.devices {
		if c != nil && c.device.deviceName == name {
			return c
		}
	}
	return nil
}

// add returns the newcomer, or the same device if another request has just added it.
// One whose token has lapsed hands its limits to the newcomer, so that its open streams stay lapsed.
func (t deviceTable) add(newcomer *Caller, now time.Time) *Caller {
	row := t.row(newcomer.device.deviceName)
	row.mu.Lock()
	defer row.mu.Unlock()
	if known := row.find(newcomer.device.deviceName); known != nil {
		if known.device.lapsed(now) == nil {
			return known
		}
		newcomer.limits.Store(known.limits.Load())
		newcomer.device.limitedBy.Store(known.device.limitedBy.Load())
		row.devices[slices.Index(row.devices[:], known)] = newcomer
		return newcomer
	}
	place, least := 0, row.devices[0].used(now)
	for i := 1; i < devicesInRow; i++ {
		if used := row.devices[i].used(now); used < least {
			place, least = i, used
		}
	}
	row.devices[place] = newcomer
	return newcomer
}

// used returns the largest share that a device has used of any limit, or -1 if c is nil.
func (c *Caller) used(now time.Time) float64 {
	if c == nil {
		return -1
	}
	spent := func(l *rate.Limiter) float64 {
		return (float64(l.Burst()) - l.TokensAt(now)) / float64(max(l.Burst(), 1))
	}
	l := c.limits.Load()
	return max(spent(l.own.rate), spent(l.own.quota), c.Memory.Used(), float64(c.streams.Load())/deviceStreams)
}
