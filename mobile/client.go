package mobile

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/voucher"
)

var errorKinds = []struct {
	word string
	err  error
}{
	{"unsettled", voucher.ErrUnsettled}, // first, as it wraps its cause
	{"aborted", voucher.ErrAborted}, {"closed", voucher.ErrClosed}, {"funds", voucher.ErrFunds},
	{"malformed", voucher.ErrMalformed}, {"too_large", voucher.ErrTooLarge}, {"foreign", voucher.ErrForeign},
	{"counterfeit", voucher.ErrCounterfeit}, {"lapsed", voucher.ErrLapsed}, {"needs_refresh", proof.ErrNeedsRefresh},
	{"damaged", voucher.ErrDamaged}, {"claimed", voucher.ErrClaimed}, {"used", voucher.ErrUsed},
}

// labelled starts an error's text with its kind in brackets, since only the text reaches the app.
func labelled(err error) error {
	if err == nil {
		return nil
	}
	if _, tooLong := errors.AsType[*client.NoTurnError](err); tooLong {
		return fmt.Errorf("[no_turn] %w", err)
	}
	for _, kind := range errorKinds {
		if errors.Is(err, kind.err) {
			return fmt.Errorf("[%s] %w", kind.word, err)
		}
	}
	return fmt.Errorf("[failed] %w", err)
}

func result[T any](value T, err error) (T, error) { return value, labelled(err) }

// A panic would end the app, so a null argument is an error.
var errNull = labelled(errors.New("an argument is null"))

// Client is an app's connection to one network.
type Client struct {
	client *client.Client

	mu     sync.Mutex
	calls  context.Context
	cancel context.CancelFunc
	waiter Waiter // nil until SetWaiter
}

// Connect takes the contents of network.json, a device token, and a folder of the app's for the newest round.
// It uses the network only when it is first needed.
func Connect(network []byte, token, folder string) (*Client, error) {
	parsed, err := proof.ParseNetwork(network)
	if err != nil {
		return nil, labelled(err)
	}
	if folder == "" {
		return nil, errNull
	}
	c := new(Client)
	if c.client, err = client.New(parsed, client.Options{Token: token, Rounds: client.Folder(folder), OnWait: c.tellWait}); err != nil {
		return nil, labelled(err)
	}
	c.calls, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

func (c *Client) context() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.calls
}

// Interrupt ends the calls that are under way, those of the client's wallets too. It calls no payment back.
func (c *Client) Interrupt() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cancel()
	c.calls, c.cancel = context.WithCancel(context.Background())
}

// SetToken replaces the device token.
func (c *Client) SetToken(token string) error { return labelled(c.client.SetToken(token)) }

// Close saves the newest round, and drops idle connections.
func (c *Client) Close() { c.client.Close() }

// Verify checks an exported voucher offline. It does not show that the voucher is unspent, or whose it is.
func (c *Client) Verify(issuer string, exported []byte) (*Voucher, error) {
	terms, err := (&Terms{Issuer: issuer}).parse()
	if err != nil {
		return nil, err
	}
	v, err := voucher.Verify(c.client.Verifier(), terms.Issuer, exported)
	if err != nil {
		return nil, labelled(err)
	}
	return describe(v), nil
}
