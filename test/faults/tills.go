package main

import (
	"context"
	"crypto"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/promises"
)

// tillPatience is how long a till asks about one spend. It outlasts an election.
const tillPatience = 3 * time.Second

// omission is an unspent that did not say pending, though a spend of its state was accepted before and had rounds left.
type omission struct {
	promises.Window // from the spend's sending to the answer
	shard           uint16
	description     string
}

// startTill adds a client that has a spend accepted at one gateway, and then keeps asking every gateway about its state.
func (w *wallets) startTill(ctx context.Context, e *episode) {
	var clients []*client.Client
	for _, url := range e.probes.network.Gateways {
		clients = append(clients, e.probes.connect([]string{url}, tillPatience))
	}
	owner, err := newOwner()
	e.must(err)
	w.running.Go(func() {
		for ctx.Err() == nil {
			time.Sleep(rand.N(300 * time.Millisecond))
			w.takePayment(clients, owner)
		}
		for _, c := range clients {
			c.Close()
		}
	})
}

func (w *wallets) takePayment(clients []*client.Client, owner crypto.Signer) {
	spend, id, sent := w.sign(owner, randomHash(), randomHash()), w.lastID.Add(1), time.Now()
	w.record(event{"event": "send", "id": id, "kind": "fresh", "state_id": spend.StateID(), "spend": proof.HexBytes(spend.Append(nil))})
	accepted, _ := clients[rand.N(len(clients))].SubmitSigned(context.Background(), spend) // the outcome says as much as the error
	if accepted.Outcome != client.Accepted {
		return
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	end := time.Now().Add(tillPatience)
	for gateway, c := range clients {
		asking.Go(func() {
			for asked := time.Now(); asked.Before(end); asked = time.Now() {
				r := w.lookUp(c, spend.StateID(), 0) // a minimum round would hide a stale answer
				if r.Outcome == client.Spent {
					return
				}
				if r.Pending {
					w.pending.Add(1)
				} else if r.Outcome == client.Unspent && r.AsOfRound < accepted.Deadline {
					w.mu.Lock()
					w.omissions = append(w.omissions, omission{promises.Window{From: sent, To: time.Now()}, accepted.Shard, fmt.Sprintf(
						"gateway %d, asked at %s, calls %v unspent as of round %d, which shard %d had accepted at %v",
						gateway, asked.UTC().Format(time.StampMilli), r.StateID, r.AsOfRound, accepted.Shard, accepted.Position)})
					w.mu.Unlock()
				}
				time.Sleep(rand.N(200 * time.Millisecond))
			}
		})
	}
}

// checkPending allows an omission only if the shard's log was lost with the spend, or the shard was down, so that the proof may be a carried one.
func (e *episode) checkPending(w *wallets) {
	e.logf("tills were told pending %d times, and not told %d times", w.pending.Load(), len(w.omissions))
	if w.pending.Load() == 0 {
		e.Fatalf("no till was ever told pending")
	}
	for _, o := range w.omissions {
		lost := slices.ContainsFunc(e.losses, func(l promises.Loss) bool { return l.Shard == o.shard && l.At.After(o.From) && l.At.Before(o.To) })
		down := slices.ContainsFunc(e.down, func(d promises.Outage) bool { return d.Shard == o.shard && o.To.After(d.From) && o.To.Before(d.To) })
		if e.logf("%s", o.description); !lost && !down {
			e.Fatalf("an answer does not say pending: %s", o.description)
		}
	}
}
