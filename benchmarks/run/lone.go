package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

const (
	// loneSpell is how long requests are timed. Lookups are made at random moments, at most loneGap apart.
	loneSpell, loneGap = 5 * time.Second, 40 * time.Millisecond
	// spenders take turns, so that each has its last proof before it spends again.
	spenders = 64
	// loneSettle outlasts the start of a load.
	loneSettle = 3 * time.Second
)

var errNoLeaves = errors.New("this step needs old states: add --leaves to -up")

// lone times what one wallet or terminal sees. A busy gateway gathers requests, so that differs under load.
func lone(ctx context.Context, n *network) error {
	if n.public.Generated.Leaves == 0 {
		return errNoLeaves
	}
	if err := n.timeLone(ctx, "idle"); err != nil {
		return err
	}
	var loading sync.WaitGroup
	var loadErr error
	start := time.Now().Add(connectTime)
	loading.Go(func() {
		_, loadErr = n.bench(ctx, n.rate, "--start", start.Format(time.RFC3339Nano), "--duration", (2*loneSettle + 3*loneSpell).String())
	})
	err := sleep(ctx, time.Until(start)+loneSettle)
	if err == nil {
		err = n.timeLone(ctx, fmt.Sprintf("at %d/s", n.rate))
	}
	loading.Wait()
	return errors.Join(err, loadErr)
}

// trip is one kind of request.
type trip struct {
	name string
	gap  time.Duration // the longest pause before each
	make func() error
}

// timeLone has the carriers work side by side, as each adds next to no load. All use one gateway,
// or it would be chance which of them shared its polls.
func (n *network) timeLone(ctx context.Context, label string) error {
	gateway := n.public.Gateways[:1]
	browser, err := client.New(n.public, client.Options{Gateways: gateway, Calls: client.HTTPS})
	if err != nil {
		return err
	}
	defer browser.Close()
	phone, err := client.New(n.public, client.Options{Gateways: gateway, Calls: client.Datagrams})
	if err != nil {
		return err
	}
	defer phone.Close()
	var terminals [3 + spenders]*terminal
	for i := range terminals {
		if terminals[i], err = openTerminal(ctx, browser); err != nil {
			return err
		}
		defer terminals[i].Close()
	}
	call := func(c *client.Client, state func() proof.Hash, want client.Outcome) func() error {
		return func() error { return lookUp(ctx, state, want)(c) }
	}
	err = timeTrips("lone lookup "+label, []trip{
		{"stream", loneGap, func() error { return terminals[0].lookUp(n.oldState(), client.Spent) }},
		{"unspent", loneGap, func() error { return terminals[1].lookUp(randomHash(), client.Unspent) }},
		{"chained", 0, func() error { return terminals[2].lookUp(n.oldState(), client.Spent) }},
		{"HTTPS", loneGap, call(browser, n.oldState, client.Spent)},
		{"datagram", loneGap, call(phone, n.oldState, client.Spent)},
	})
	if err != nil {
		return err
	}
	_, key, _ := ed25519.GenerateKey(nil)
	spent := 0
	submit := func() error {
		spent++
		return terminals[3+spent%spenders].submit(proof.SignSpend(n.public.ID, key, randomHash(), randomHash()))
	}
	if err := timeTrips("lone acceptance "+label, []trip{{"stream", loneGap, submit}}); err != nil {
		return err
	}
	// This is timed apart, since it hurries the shard for all.
	return timeTrips("lone Submit "+label, []trip{{"HTTPS", 10 * loneGap, func() error {
		r, err := browser.Submit(ctx, proof.SignSpend(n.public.ID, key, randomHash(), randomHash()))
		return cmp.Or(err, expectAccepted(r.Outcome))
	}}})
}

func timeTrips(label string, trips []trip) error {
	texts, errs := make([]string, len(trips)), make([]error, len(trips))
	end := time.Now().Add(loneSpell)
	var group sync.WaitGroup
	for i, t := range trips {
		group.Go(func() {
			var waits []time.Duration
			for errs[i] == nil && (waits == nil || time.Now().Before(end)) {
				time.Sleep(rand.N(t.gap + 1))
				start := time.Now()
				errs[i] = t.make()
				waits = append(waits, time.Since(start))
			}
			slices.Sort(waits)
			texts[i] = t.name + " " + typicalAndWorst(waits)
		})
	}
	group.Wait()
	err := errors.Join(errs...)
	if err == nil {
		fmt.Printf("%s: %s\n", label, strings.Join(texts, "; "))
	}
	return err
}

// terminal is a stream that waits for the first answer to each request.
type terminal struct {
	*client.Stream
	sent    uint64
	answers chan answer
}

type answer struct {
	tag     uint64
	outcome client.Outcome
}

func openTerminal(ctx context.Context, c *client.Client) (t *terminal, err error) {
	t = &terminal{answers: make(chan answer, spenders)}
	t.Stream, err = c.OpenStream(ctx, client.StreamOptions{Interim: true, OnResult: func(r *client.Result) { t.answers <- answer{r.Tag, r.Outcome} }})
	return t, err
}

func (t *terminal) lookUp(id proof.Hash, want client.Outcome) error {
	t.sent++
	if err := t.Lookup(t.sent, id, 0); err != nil {
		return err
	}
	return expect(t.await(), want)
}

func (t *terminal) submit(spend proof.Spend) error {
	t.sent++
	if err := t.Spend(t.sent, &spend); err != nil {
		return err
	}
	return expectAccepted(t.await())
}

func expectAccepted(outcome client.Outcome) error {
	if outcome == client.Certified { // a proof may overtake its acceptance
		return nil
	}
	return expect(outcome, client.Accepted)
}

// await passes over the proofs of earlier spends.
func (t *terminal) await() client.Outcome {
	for {
		if a := <-t.answers; a.tag == t.sent {
			return a.outcome
		}
	}
}
