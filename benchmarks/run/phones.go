package main

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"
)

// A new HTTPS connection costs a gateway about this many datagrams' time.
const httpsDearer = 10

func phones(ctx context.Context, n *network) error { return n.phoneCost(ctx, "auto", "0.8", n.rate) }
func phonesByDatagram(ctx context.Context, n *network) error {
	return n.phoneCost(ctx, "datagram", "1", n.rate)
}

func phonesByHTTPS(ctx context.Context, n *network) error {
	return n.phoneCost(ctx, "https", "1", max(n.rate/httpsDearer, 1))
}

// phoneCost prints the gateways' processor time for a spend, while a share of the requests come from new phones.
func (n *network) phoneCost(ctx context.Context, carrier, share string, rate int) error {
	credentials, err := n.admitMaker(ctx)
	if err != nil {
		return err
	}
	var cores float64
	var measuring sync.WaitGroup
	start := time.Now().Add(connectTime)
	measuring.Go(func() { cores, _ = n.steadyCores(ctx, "gateway", start) })
	f, err := n.bench(ctx, rate, append(credentials, "--phone-share", share, "--phone-carrier", carrier,
		"--start", start.Format(time.RFC3339Nano), "--duration", (costSettle+n.duration).String())...)
	measuring.Wait()
	if err == nil {
		fmt.Printf("phones (share %s, carrier %s) at %d/s: %.0f µs at the gateways for each spend offered; %s\n",
			share, carrier, rate, cores*1e6/float64(rate), f)
	}
	return err
}

// admitMaker adds a wallet maker, and a token for the streams, and returns bench's flags for them.
// The network then serves no one who lacks a token.
func (n *network) admitMaker(ctx context.Context) (flags []string, err error) {
	name := fmt.Sprint("run-", n.random.Uint32())
	key := filepath.Join(n.scratch, name+".key")
	var made struct {
		PublicKey string `json:"public_key"`
	}
	if _, err := n.command(ctx, &made, "keygen", "--out", key); err != nil {
		return nil, err
	}
	if _, err := n.command(ctx, &made, "maker", "add", "--dir", n.path(), name, made.PublicKey, "--rate", unlimited); err != nil {
		return nil, err
	}
	token, err := n.addToken(ctx, name+"-streams") // in the same file as the maker
	return []string{"--phone-maker-key", key, "--token", token}, err
}
