package transport

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// allowance is what one peer may take of this node on one lane.
type allowance struct {
	maxHead, maxBulk int // of one frame
	// A lane is not read while this much waits for the receiver, so that no peer
	// can bury another's messages or fill the memory. A larger frame waits alone.
	backlogBytes, backlogMessages int
	// Nor is it read faster than this, where no frame counts as under leastCharge.
	bytesPerSecond rate.Limit
}

// leastCharge stands for the work of handling a message, however small it is.
const leastCharge = 4 << 10

var allowances = map[roster.Role]allowance{
	// An honest certifier sends a few hundred small messages a second. A liar's
	// can each cost a signature check on the loop, so it is held to 2,048.
	roster.Certifier: {maxHead: wire.MaxHead, backlogBytes: 4 << 20, backlogMessages: 64, bytesPerSecond: 8 << 20},
	roster.Checker:   {maxHead: 1 << 20, backlogBytes: 4 << 20, backlogMessages: 64, bytesPerSecond: 8 << 20},
	// A gateway sends a small message every 2 ms. A leader that is short of cores must
	// still take them in, as it cannot refuse what waits unseen in the connection.
	roster.Gateway:    {maxHead: 1 << 20, maxBulk: 4 << 20, backlogBytes: 16 << 20, backlogMessages: 256, bytesPerSecond: 256 << 20},
	roster.Aggregator: {maxHead: wire.MaxHead, maxBulk: wire.MaxBulk, backlogBytes: 16 << 20, backlogMessages: 64, bytesPerSecond: rate.Inf},
	roster.Learner:    {maxHead: 1 << 20, backlogBytes: 4 << 20, backlogMessages: 64, bytesPerSecond: 8 << 20}, // it only asks
	roster.Operator:   {maxHead: 64 << 10, backlogBytes: 1 << 20, backlogMessages: 16, bytesPerSecond: 1 << 20},
	// A machine's service sends only its reports.
	roster.MachineService: {maxHead: 64 << 10, backlogBytes: 256 << 10, backlogMessages: 4, bytesPerSecond: 256 << 10},
}

// leastDataRate lets a seat send a gateway the proofs of a dead shard's whole backlog before their deadline.
const leastDataRate = 64 << 20

// gatewaysBacklog bounds the waiting messages of all gateways together. However many
// they are, a loop then has room for its own timers and jobs, and for the other peers.
const gatewaysBacklog = 4096

// forwardedAllowance is a seat's on the burst lane, for wire.Forwarded. No frame counts as under
// leastForwarded, so it allows no more messages than any other lane.
var forwardedAllowance = allowance{maxHead: 1 << 10, maxBulk: wire.MaxForwarded, backlogBytes: 16 << 20, backlogMessages: 64, bytesPerSecond: 256 << 20}

const leastForwarded = 128 << 10

// exchangeAllowance is the same for every role: one roster at a time, with its chain.
var exchangeAllowance = allowance{
	maxHead: roster.MaxChainSize, backlogBytes: roster.MaxChainSize, backlogMessages: 1, bytesPerSecond: 1 << 20,
}

// check refuses a frame's sizes before anything is allocated for them.
func (a allowance) check(size frameSize) error {
	if size.head > a.maxHead || size.bulk > a.maxBulk {
		return fmt.Errorf("%w: %d+%d bytes is over the bound", errMalformed, size.head, size.bulk)
	}
	return nil
}

// timeFor is how long size bytes may take to arrive, from first to last. The
// limit on silence alone would let a byte a second hold a connection for ever.
func timeFor(size int) time.Duration {
	const slowestBytesPerSecond = 32 << 10
	return silenceLimit + time.Second + time.Duration(size)*time.Second/slowestBytesPerSecond
}

var (
	errSuperseded = errors.New("the peer has opened a newer connection")
	errTooSlow    = errors.New("a message took too long to arrive")
)

// budget is what is left of one peer's allowance on one lane. It belongs to the
// peer's name and outlives its connections, so connecting again gains nothing.
type budget struct {
	allowance
	least   int // that a frame counts as
	backlog *semaphore.Weighted
	pace    *rate.Limiter
	// reading is held by the one connection that may be read.
	reading *semaphore.Weighted
	// hangUpNewest ends the newest connection. It is guarded by Transport.mu.
	hangUpNewest context.CancelCauseFunc
	// digest is that of the peer's roster, while it is connected and has given one.
	digest atomic.Pointer[proof.Hash]
}

func isSeat(role roster.Role) bool { return role == roster.Certifier || role == roster.Checker }

func newBudget(role roster.Role, lane wire.Lane) *budget {
	a, least := allowances[role], leastCharge
	if isSeat(role) && (lane == wire.Burst || lane == secondBurst) {
		a, least = forwardedAllowance, leastForwarded
	}
	if lane == exchangeLane {
		a = exchangeAllowance
	}
	if lane == wire.Data {
		a.bytesPerSecond = max(a.bytesPerSecond, leastDataRate)
	}
	return &budget{
		allowance:    a,
		least:        least,
		backlog:      semaphore.NewWeighted(int64(a.backlogBytes)),
		pace:         rate.NewLimiter(a.bytesPerSecond, a.backlogBytes),
		reading:      semaphore.NewWeighted(1),
		hangUpNewest: func(error) {},
	}
}

// reserve waits until the peer may send size more bytes. The caller calls
// release once the receiver has taken them.
func (b *budget) reserve(ctx context.Context, size int) (release func(), err error) {
	size = min(size, b.backlogBytes)
	if err := b.pace.WaitN(ctx, max(size, b.least)); err != nil {
		return nil, err
	}
	weight := b.weigh(size)
	if err := b.backlog.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return func() { b.backlog.Release(weight) }, nil
}

// weigh returns the share of the backlog that a message takes.
func (b *budget) weigh(size int) int64 {
	return int64(min(max(size, b.backlogBytes/b.backlogMessages), b.backlogBytes))
}

// peerReader reads the frames of one accepted connection within its peer's budget.
type peerReader struct {
	frames frameReader
	budget *budget
	watch  *watch
}

// next returns the next message, and what to call once it is used.
func (in *peerReader) next(ctx context.Context) (f frame, release func(), err error) {
	size, err := in.nextSize(ctx)
	if err != nil {
		return frame{}, nil, err
	}
	release, err = in.budget.reserve(ctx, size.total())
	if err != nil {
		return frame{}, nil, err
	}
	in.watch.frame.set(timeFor(size.total()))
	defer in.watch.frame.clear()
	f, err = in.frames.readBody(size)
	if err != nil {
		release()
		return frame{}, nil, err
	}
	return f, release, nil
}

func (in *peerReader) nextSize(ctx context.Context) (frameSize, error) {
	for {
		size, err := in.frames.readSize()
		if err != nil {
			return size, err
		}
		if size == goodbye {
			return size, errIdle
		}
		if size.total() > 0 && size != digestHeader {
			return size, in.budget.check(size)
		}
		err = in.budget.pace.WaitN(ctx, in.budget.least)
		if err == nil && size == digestHeader {
			err = in.readDigest()
		}
		if err != nil {
			return size, err
		}
	}
}
