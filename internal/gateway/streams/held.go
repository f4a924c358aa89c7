package streams

import "keelstone.example/keelstone/internal/gateway/netview"

// noteHeld takes the round that a request names, or zero. Only a stream's first may be old, and need a fetch.
// An answer on a stream cannot wait for that. A spend waits for its round meanwhile, and a lookup waits here.
func (o *outbox) noteHeld(round uint64, lookup bool) {
	if round == 0 {
		return
	}
	o.mu.Lock()
	first := o.held == 0
	o.held = max(o.held, round)
	o.mu.Unlock()
	if fetched := o.ancestry.Prepare(round); first && lookup && fetched != nil {
		<-fetched
	}
}

// heldHash returns what goes with a checkpoint. The client reads the stream in order, so by
// then it holds the highest round that it has named or been sent. The caller holds mu.
func (o *outbox) heldHash(r *netview.Round) []byte {
	if o.held == 0 {
		return nil
	}
	hash, _ := o.ancestry.Hash(o.held, r)
	o.held = max(o.held, r.Round())
	return hash
}
