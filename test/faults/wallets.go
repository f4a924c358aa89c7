package main

import (
	"bufio"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	crand "crypto/rand"
	"encoding/json"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

const (
	// A wallet's link loses this share of its datagrams each way, and repeats as many.
	mishapShare = 0.05
	// A last round is from nearestLastRound to 15 rounds past the newest seen, so some are too late.
	nearestLastRound, lastRoundSpread = 9, 7
	rivalShare                        = 0.2
)

// wallets send what bench cannot: spends with last rounds, from devices that keep
// the gateways' keys, by datagram alone and over a bad link. They keep a history of their own.
type wallets struct {
	network proof.Hash
	newest  atomic.Uint64 // round that any has seen
	lastID  atomic.Uint64
	pending atomic.Uint64 // answers to tills that said so
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	file    *os.File
	history *bufio.Writer // keeps its first error for stop
	written map[uint64]proof.Header

	omissions []string // answers to tills that should have said pending
}

type event = map[string]any

func startWallets(e *episode) *wallets {
	file, err := os.Create(e.Path("wallets.jsonl"))
	e.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	w := &wallets{network: e.probes.network.ID, cancel: cancel, file: file, history: bufio.NewWriter(file), written: map[uint64]proof.Header{}}
	e.Cleanup(func() { _ = w.stop() }) // play reports the error, unless the episode has failed
	w.record(event{"event": "start", "version": 1, "network": w.network, "unix_us": 0})
	for i := range e.wallets {
		// Half keep a record. The others vouch that their spends are new, and so report the most as refused.
		o := client.Options{Calls: client.Datagrams, DialDatagram: dialBadLink, NewSpends: i%2 == 0}
		if !o.NewSpends {
			o.Sent = client.Folder(e.Path("wallets.sent"))
		}
		c, err := client.New(e.probes.network, o)
		e.must(err)
		owner, err := newOwner()
		e.must(err)
		if o.Sent != nil {
			public, err := proof.NewOwner(owner.Public())
			e.must(err)
			e.must(client.NoteNewKey(o.Sent, public))
		}
		w.running.Go(func() {
			defer c.Close()
			for ctx.Err() == nil {
				time.Sleep(rand.N(300 * time.Millisecond))
				w.handOver(c, owner)
			}
		})
		w.startTill(ctx, e)
	}
	return w
}

// stop waits for every call to end by itself.
func (w *wallets) stop() error {
	w.cancel()
	w.running.Wait()
	defer w.file.Close()
	return w.history.Flush()
}

func newOwner() (crypto.Signer, error) {
	if rand.N(2) == 0 {
		return ecdsa.GenerateKey(elliptic.P256(), crand.Reader)
	}
	_, key, err := ed25519.GenerateKey(nil)
	return key, err
}

// handOver spends a new state, at times against a rival, and then asks about it in one of three ways.
func (w *wallets) handOver(c *client.Client, owner crypto.Signer) {
	source := randomHash()
	spend := w.sign(owner, source, randomHash())
	var race sync.WaitGroup
	if rand.Float64() < rivalShare {
		race.Go(func() { w.spend(c, "rival", w.sign(owner, source, randomHash())) })
	}
	w.spend(c, "fresh", spend)
	race.Wait()
	switch rand.N(3) {
	case 0:
		w.spend(c, "retry", spend)
	case 1:
		w.spend(c, "retry", w.sign(owner, source, spend.Payload))
	default:
		w.lookUp(c, spend.StateID(), w.newest.Load())
	}
}

func randomHash() (h proof.Hash) {
	crand.Read(h[:])
	return h
}

func (w *wallets) sign(owner crypto.Signer, source, payload proof.Hash) proof.SignedSpend {
	spend, err := proof.Sign(w.network, owner, source, payload, w.newest.Load()+nearestLastRound+rand.Uint64N(lastRoundSpread))
	if err != nil {
		panic(err) // the key is in memory, and of a known kind
	}
	return spend
}

func (w *wallets) spend(c *client.Client, kind string, spend proof.SignedSpend) {
	id := w.lastID.Add(1)
	w.record(event{"event": "send", "id": id, "kind": kind, "state_id": spend.StateID(), "spend": proof.HexBytes(spend.Append(nil))})
	result, _ := c.SpendSigned(context.Background(), spend) // the outcome says as much as the error
	w.recordResult(c, id, result)
}

func (w *wallets) lookUp(c *client.Client, state proof.Hash, minRound uint64) client.Result {
	id := w.lastID.Add(1)
	w.record(event{"event": "send", "id": id, "kind": "lookup_recent", "state_id": state, "min_round": minRound})
	result, _ := c.Lookup(context.Background(), state, minRound) // as above
	w.recordResult(c, id, result)
	return result
}

func (w *wallets) recordResult(c *client.Client, id uint64, r client.Result) {
	line := event{
		"event": "result", "id": id, "outcome": r.Outcome.String(), "payload": r.Payload, "round": r.Round, "unproven": r.Unproven,
		"shard": r.Shard, "term": r.Position.Term, "index": r.Position.Index, "deadline": r.Deadline, "reason": r.Reason,
	}
	if r.Checkpoint != nil {
		w.recordCheckpoint(r.Checkpoint)
		line["as_of_round"] = r.AsOfRound
	}
	if len(r.Proof) > 0 {
		line["proof"] = proof.HexBytes(r.Proof)
	}
	if r.Refusal != 0 {
		line["refusal"] = r.Refusal.String()
	}
	if c.WrongAnswers() > 0 {
		line["wrong"] = "this wallet has had an answer that did not verify"
	}
	w.record(line)
}

func (w *wallets) recordCheckpoint(c *proof.Checkpoint) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.newest.Store(max(w.newest.Load(), c.Round))
	if w.written[c.Round] != c.Header {
		w.written[c.Round] = c.Header
		w.write(event{"event": "checkpoint", "checkpoint": proof.HexBytes(c.Append(nil))})
	}
}

func (w *wallets) record(line event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.write(line)
}

// write needs mu.
func (w *wallets) write(line event) {
	line["t_us"] = time.Now().UnixMicro()
	_ = json.NewEncoder(w.history).Encode(line)
}

// badLink is a socket that loses and repeats datagrams.
type badLink struct{ io.WriteCloser }

func dialBadLink(ctx context.Context, address string, receive func([]byte)) (io.WriteCloser, error) {
	socket, err := datagram.DialUDP(ctx, address, func(b []byte) {
		if b == nil {
			receive(nil)
			return
		}
		for range copies() {
			receive(append([]byte{}, b...))
		}
	})
	if err != nil {
		return nil, err
	}
	return badLink{socket}, nil
}

func (l badLink) Write(b []byte) (int, error) {
	for range copies() {
		if _, err := l.WriteCloser.Write(b); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

// copies is how many times a datagram arrives.
func copies() int {
	switch draw := rand.Float64(); {
	case draw < mishapShare:
		return 0
	case draw < 2*mishapShare:
		return 2
	}
	return 1
}
