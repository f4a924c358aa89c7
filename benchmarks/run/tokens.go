package main

import (
	"context"

	"keelstone.example/keelstone/client"
)

// unlimited is a caller's rate that no load reaches.
const unlimited = "1000000"

// addToken returns a new access token, once every gateway has read it.
func (n *network) addToken(ctx context.Context, name string) (string, error) {
	var made struct{ Token string }
	if _, err := n.command(ctx, &made, "token", "add", "--dir", n.path(), name, "--rate", unlimited); err != nil {
		return "", err
	}
	for _, gateway := range n.public.Gateways {
		c, err := client.New(n.public, client.Options{Gateways: []string{gateway}, Token: made.Token, Calls: client.HTTPS, MaxAge: patience})
		if err != nil {
			return "", err
		}
		err = n.daemons[0].await(ctx, func() bool {
			r, err := c.Lookup(ctx, randomHash(), 0)
			return err == nil && r.Refusal != client.Unauthorized
		})
		c.Close()
		if err != nil {
			return "", err
		}
	}
	return made.Token, nil
}
