package access

import (
	"sync"
	"sync/atomic"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
)

const (
	// A signature waits for others for batchWait, or until there are maxBatch.
	batchWait = 3 * time.Millisecond
	maxBatch  = 256
	// maxUnchecked bounds the requests that wait, for which nobody is known to pay.
	maxUnchecked = 1 << 13
)

// checker checks device tokens' signatures in batches, which takes a fraction of
// the time of checking each alone. The zero value is ready.
type checker struct {
	unchecked atomic.Int32

	mu        sync.Mutex
	gathering *batch
}

type batch struct {
	signed  []sigcheck.Signed
	valid   []bool
	full    chan struct{}
	checked chan struct{}
}

// check waits for its batch, and returns nil if the signature is valid.
func (c *checker) check(s sigcheck.Signed) *pb.Failure {
	defer c.unchecked.Add(-1)
	if c.unchecked.Add(1) > maxUnchecked {
		return tooManyChecks
	}
	b, index := c.join(s)
	<-b.checked
	return refusalUnless(b.valid[index])
}

func refusalUnless(valid bool) *pb.Failure {
	if !valid {
		return forgedDeviceToken
	}
	return nil
}

func (c *checker) join(s sigcheck.Signed) (b *batch, index int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gathering == nil {
		c.gathering = &batch{full: make(chan struct{}), checked: make(chan struct{})}
		go c.run(c.gathering)
	}
	b = c.gathering
	b.signed = append(b.signed, s)
	if len(b.signed) == maxBatch {
		c.gathering = nil
		close(b.full)
	}
	return b, len(b.signed) - 1
}

func (c *checker) run(b *batch) {
	select {
	case <-b.full:
	case <-time.After(batchWait):
	}
	c.mu.Lock()
	if c.gathering == b {
		c.gathering = nil
	}
	c.mu.Unlock()
	b.valid = sigcheck.Messages(b.signed)
	close(b.checked)
}
