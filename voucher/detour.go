package voucher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Why a detour has passed some states over.
var (
	errOutOfReach = errors.New("a shard is out of reach")
	errRationed   = errors.New("a proof is rationed")
)

// rationReason tells the ration from the token's rate, which has the same refusal. If it is missed, the others only wait.
const rationReason = "show other states"

// detour makes the lookups of a pass of Sync that waits neither for a shard nor
// for a rationed proof. So those cannot use up the time of the vouchers that do not need them.
type detour struct {
	client *client.Client

	mu     sync.Mutex
	cut    proof.Cut             // fetched at the first refusal. Without it, all states count as one shard's
	down   map[uint16]error      // the shards that have refused, and are not asked again
	missed map[uint16]proof.Hash // a state that it has passed over, of each shard
}

func newDetour(c *client.Client) *detour {
	return &detour{client: c, down: map[uint16]error{}, missed: map[uint16]proof.Hash{}}
}

// prove is the client's ProveWith.
func (d *detour) prove(ctx context.Context, ids []proof.Hash, o client.ProveOptions) (*proof.Bundle, []proof.Answer, error) {
	if err := d.knownFailure(ids); err != nil {
		return nil, nil, err
	}
	var obstacle error
	otherwise := o.GiveUp
	o.GiveUp = func(why client.Refusal, reason string, wait time.Duration) bool {
		if why == client.NoQuorum || why == client.Overloaded {
			obstacle = errOutOfReach
		} else if why == client.RateLimited && strings.Contains(reason, rationReason) {
			obstacle = errRationed
		}
		return obstacle != nil || otherwise(why, reason, wait)
	}
	bundle, answers, err := d.client.ProveWith(ctx, ids, o)
	if obstacle != nil {
		err = fmt.Errorf("%w: %w", obstacle, err)
		d.note(ctx, ids, err)
	}
	return bundle, answers, err
}

// lookUp stands in for the client's Lookup, which would wait for a shard.
func (d *detour) lookUp(ctx context.Context, id proof.Hash, minRound uint64) (r client.Result, err error) {
	_, answers, err := d.prove(ctx, []proof.Hash{id}, client.ProveOptions{
		MinRound: minRound, GiveUp: func(why client.Refusal, _ string, _ time.Duration) bool { return why == client.RateLimited },
	})
	if errors.Is(err, client.ErrRateLimited) && !errors.Is(err, errRationed) {
		r.Refusal = client.RateLimited
	}
	if err != nil {
		return r, err
	}
	a := answers[0]
	r = client.Result{StateID: id, Outcome: client.Unspent, Payload: a.Payload, Round: a.Round, AsOfRound: a.AsOf}
	if a.Spent {
		r.Outcome = client.Spent
	}
	return r, nil
}

func (d *detour) knownFailure(ids []proof.Hash) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for shard := range d.group(ids) {
		if err := d.down[shard]; err != nil {
			return err
		}
	}
	return nil
}

// note remembers a failure, once it is narrowed down to one state or one shard.
func (d *detour) note(ctx context.Context, ids []proof.Hash, failure error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	narrowed := len(ids) == 1
	if errors.Is(failure, errOutOfReach) {
		if d.cut == nil {
			d.cut, _ = d.client.Shards(ctx)
		}
		if narrowed = len(d.group(ids)) == 1; narrowed {
			d.down[d.shardOf(ids[0])] = failure
		}
	}
	if narrowed {
		d.missed[d.shardOf(ids[0])] = ids[0]
	}
}

// byShard splits a list into each shard's states.
func (d *detour) byShard(ids []proof.Hash) [][]proof.Hash {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Values(d.group(ids)))
}

// The caller of group and of shardOf holds mu.
func (d *detour) group(ids []proof.Hash) map[uint16][]proof.Hash {
	groups := map[uint16][]proof.Hash{}
	for _, id := range ids {
		shard := d.shardOf(id)
		groups[shard] = append(groups[shard], id)
	}
	return groups
}

func (d *detour) shardOf(id proof.Hash) uint16 {
	if d.cut == nil {
		return 0
	}
	return d.cut.Owner(id[0]).Shard
}
