package feed

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/sockets"
	"keelstone.example/keelstone/proof"
)

const retryEvery = 20 * time.Millisecond

// direct uses no proxy, whatever the environment says, and follows no redirect.
var direct = &http.Client{
	Transport:     &http.Transport{DialContext: sockets.Dialler(net.Dialer{})},
	Timeout:       3 * pagePatience,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Client is the Source at a replica's admin port.
type Client struct {
	Address string
	Key     ed25519.PrivateKey
	// Patience is how long one request is repeated while the replica is busy or down.
	Patience time.Duration
}

// Head implements Source.
func (c Client) Head(ctx context.Context) (head Head, err error) {
	body, _, err := c.get(ctx, headPath)
	if err == nil {
		err = json.Unmarshal(body, &head)
	}
	return head, err
}

// Leaves implements Source.
func (c Client) Leaves(ctx context.Context, round uint64, start proof.Hash) ([]proof.Leaf, proof.Hash, error) {
	body, header, err := c.get(ctx, fmt.Sprintf("%s?round=%d&start=%s", leavesPath, round, start))
	if err != nil {
		return nil, start, err
	}
	next, err := proof.ParseHash(header.Get(nextHeader))
	if err != nil || next[0] == start[0] && next.Compare(start) <= 0 {
		return nil, start, fmt.Errorf("%s sent a page that does not say where the next starts", c.Address)
	}
	leaves, err := wire.ParseLeaves(body)
	return leaves, next, err
}

func (c Client) get(ctx context.Context, path string) ([]byte, http.Header, error) {
	for deadline := time.Now().Add(c.Patience); ctx.Err() == nil; time.Sleep(retryEvery) {
		status, body, header, err := c.try(ctx, path)
		switch {
		case err != nil:
		case status == http.StatusOK:
			return body, header, nil
		case status == http.StatusServiceUnavailable:
			err = ErrBusy
		default:
			return nil, nil, fmt.Errorf("the node at %s says %.200q", c.Address, bytes.TrimSpace(body))
		}
		if time.Now().After(deadline) {
			return nil, nil, fmt.Errorf("no answer for %v: %w; try again, or back up another replica", c.Patience, err)
		}
	}
	return nil, nil, ctx.Err()
}

func (c Client) try(ctx context.Context, path string) (status int, body []byte, header http.Header, err error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.Address+path, nil)
	if err != nil {
		return 0, nil, nil, err
	}
	r.Header.Set("Authorization", credential(c.Key, r, time.Now().Unix()))
	response, err := direct.Do(r)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxPage))
	return response.StatusCode, body, response.Header, err
}
