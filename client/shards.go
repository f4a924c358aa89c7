package client

import (
	"context"
	"errors"
	"fmt"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// Shards says which shard owns which states. That is a gateway's word, and a
// split changes it, so it suits reports and not decisions.
func (c *Client) Shards(ctx context.Context) (proof.Cut, error) {
	var failures []error
	first := c.route.Current() // once, as other calls move it
	for turn := range c.gateways {
		g := c.gateway(first + turn)
		cut, err := g.shards(ctx)
		if err == nil {
			return cut, nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", g.url, err))
	}
	return nil, errors.Join(failures...)
}

func (g *gateway) shards(ctx context.Context) (proof.Cut, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	response, err := g.rpc.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, err
	}
	cut := pb.DecodeCut(response.Cut)
	return cut, cut.Check()
}
