package gateway

// Holdings returns the requests, streams and unsent bytes that the gateway holds.
func (g *Gateway) Holdings() (pending, streams, backlog int) {
	return g.dispatchers.pending(), int(g.access.streams.Load()), int(g.sessions.backlog.Load())
}
