package access

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/sys/prefetch"
)

// deviceTable holds a fixed number of devices, however many have been seen.
//
// A device that has used little of its limits is as good as new, so forgetting it
// loses nothing but its checked token. A newcomer therefore takes the place of the
// first such device in its row, or else of the one that has used least. An abuser
// is the last to be forgotten, and what it has used of its quota is kept apart (debts.go).
type deviceTable struct {
	seed  maphash.Seed // so that nobody can choose whose row to share
	rows  []deviceRow
	debts []*debts // for each row, under its lock; nil until it has forgotten a device
}

const (
	deviceRows, devicesInRow = 1 << 13, 4
	// asGoodAsNew is a share of a limit: one spend of the default quota, but not two.
	asGoodAsNew = 1.5 / DefaultDeviceQuota
)

// deviceRow fills one cache line. Most devices are seen once, and reading any of
// them costs several cache misses, so a newcomer reads only the one that it replaces.
type deviceRow struct {
	mu      sync.Mutex
	tags    [devicesInRow]uint32 // more bits of each name's hash
	devices [devicesInRow]*Caller
	next    int // the place after the last newcomer's, which is likely to hold the oldest
}

func newDeviceTable() deviceTable {
	return deviceTable{maphash.MakeSeed(), make([]deviceRow, deviceRows), make([]*debts, deviceRows)}
}

func (t deviceTable) row(name deviceName) (row uint64, tag uint32) {
	hash := maphash.Comparable(t.seed, name)
	return hash % deviceRows, uint32(hash >> 32)
}

// find returns a device, or nil. It then prefetches what add will need, once the token has been checked.
func (t deviceTable) find(name deviceName) *Caller {
	number, tag := t.row(name)
	row := &t.rows[number]
	row.mu.Lock()
	defer row.mu.Unlock()
	known := row.find(name, tag)
	if debts := t.debts[number]; known == nil && debts != nil {
		prefetch.Start(row.devices[row.next], unsafe.Sizeof(wholeDevice{}))
		prefetch.Of(&debts.near(tag)[0])
		prefetch.Of(&debts.near(row.tags[row.next])[0])
	}
	return known
}

func (r *deviceRow) find(name deviceName, tag uint32) *Caller {
	for i, c := range r.devices {
		if r.tags[i] == tag && c != nil && c.device.deviceName == name {
			return c
		}
	}
	return nil
}

// add returns the newcomer, or the same device if another request has just added it.
// One whose token has lapsed hands its limits to the newcomer, but not its count of streams, which may be a thief's.
func (t deviceTable) add(newcomer *Caller, now time.Time) *Caller {
	number, tag := t.row(newcomer.device.deviceName)
	row := &t.rows[number]
	row.mu.Lock()
	defer row.mu.Unlock()
	if known := row.find(newcomer.device.deviceName, tag); known != nil {
		if known.device.lapsed(now) == nil {
			return known
		}
		newcomer.limits.Store(known.limits.Load())
		newcomer.device.limitedBy.Store(known.device.limitedBy.Load())
		row.devices[slices.Index(row.devices[:], known)] = newcomer
		return newcomer
	}
	place := row.placeToTake(now)
	if forgotten := row.devices[place]; forgotten != nil {
		if t.debts[number] == nil {
			t.debts[number] = new(debts)
		}
		t.debts[number].collect(tag, newcomer.limits.Load().own.quota, now)
		t.debts[number].keep(row.tags[place], forgotten.limits.Load().own.quota, now)
	}
	row.tags[place], row.devices[place], row.next = tag, newcomer, (place+1)%devicesInRow
	return newcomer
}

func (r *deviceRow) placeToTake(now time.Time) (place int) {
	least := math.Inf(1)
	for i := 0; i < devicesInRow && least > asGoodAsNew; i++ {
		at := (r.next + i) % devicesInRow
		if used := r.devices[at].used(now); used < least {
			place, least = at, used
		}
	}
	return place
}

// used returns the largest share that a device has used of any limit, or -1 if c is nil.
func (c *Caller) used(now time.Time) float64 {
	if c == nil {
		return -1
	}
	spent := func(l *rate.Limiter) float64 {
		burst := float64(l.Burst())
		return (burst - l.TokensAt(now)) / max(burst, 1)
	}
	l := c.limits.Load()
	return max(spent(l.own.rate), spent(l.own.quota), c.Memory.Used(), float64(c.streams.Load())/deviceStreams)
}
