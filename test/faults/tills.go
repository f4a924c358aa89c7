package main

import (
	"context"
	"crypto"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// tillPatience is how long a till asks about one spend. It outlasts an election.
const tillPatience = 3 * time.Second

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
	spend, id := w.sign(owner, randomHash(), randomHash()), w.lastID.Add(1)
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
					w.omissions = append(w.omissions, fmt.Sprintf(
						"gateway %d, asked at %s, calls %v unspent as of round %d, which shard %d had accepted at %v",
						gateway, asked.UTC().Format(time.StampMilli), r.StateID, r.AsOfRound, accepted.Shard, accepted.Position))
					w.mu.Unlock()
				}
				time.Sleep(rand.N(200 * time.Millisecond))
			}
		})
	}
}

// checkPending requires every unspent to say pending, if a spend of its state was accepted before and had rounds left.
func (e *episode) checkPending(w *wallets) {
	e.logf("tills were told pending %d times, and not told %d times", w.pending.Load(), len(w.omissions))
	if w.pending.Load() == 0 {
		e.Fatalf("no till was ever told pending")
	}
	if len(w.omissions) > 0 {
		e.Fatalf("answers do not say pending:\n%s", strings.Join(w.omissions, "\n"))
	}
}
