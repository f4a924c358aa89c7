package machine

import "time"

const (
	// knockWait is how long the first knock is listened for. Each that draws nothing doubles it, up to maxKnockWait,
	// since silence most often means a full link. A hurried phone would only add to that.
	knockWait, maxKnockWait = time.Second, 16 * time.Second
	// After roomKnocks draw nothing, one goes to the gateway's own address, and the next by HTTPS. Then they start again.
	roomKnocks, knocksInCycle = 3, 5
	// A ticket is given up after faithfulKnocks draw nothing. That outlasts a gateway's restart.
	faithfulKnocks = knocksInCycle
)

// Way is how a knock travels.
type Way uint8

// The ways.
const (
	ToRoom    Way = iota // a datagram to the gateway's waiting room, or to itself if it has none
	ToGateway            // a datagram to its own address
	OverHTTPS
)

// Knock is one request for a turn.
type Knock struct {
	Gateway int
	Way     Way
	// WithTicket is set if it shows the last ticket, which this gateway gave.
	WithTicket bool
	// Listen is how long to wait for the reply. A knock that fails sooner is waited out too, unless MayFailFast.
	Listen      time.Duration
	MayFailFast bool
}

// Line chooses a phone's knocks while it waits for a turn. The caller does the waiting.
type Line struct {
	client      *Client
	gateway     int
	hasTicket   bool
	askedOther  bool
	misses      int // knocks in a row that drew nothing
	onlyHTTPS   bool
	mayUseHTTPS bool
}

// NewLine starts at a gateway, whose ticket the phone may hold. Of ask it reads only the carriers.
func NewLine(c *Client, now Time, ask *Ask, gateway int, hasTicket bool) *Line {
	blocked := ask.MayUseHTTPS && now < Time(c.blockedUntil.Load())
	return &Line{client: c, gateway: gateway, hasTicket: hasTicket, onlyHTTPS: ask.Carrier != Datagram || blocked, mayUseHTTPS: ask.MayUseHTTPS}
}

// Next returns the knock to make now.
func (l *Line) Next() Knock {
	wait := min(knockWait<<min(l.misses, 8), maxKnockWait)
	k := Knock{Gateway: l.gateway, Way: l.way(), WithTicket: l.hasTicket, Listen: wait - l.client.jitter(wait)}
	if k.Way == OverHTTPS {
		k.Listen += 2 * knockWait // for the handshake
	}
	k.MayFailFast = k.Way != OverHTTPS && !l.hasTicket && l.misses < knocksInCycle // a closed port shows that the link has room
	return k
}

func (l *Line) way() Way {
	switch step := l.misses % knocksInCycle; {
	case l.onlyHTTPS, step > roomKnocks && l.mayUseHTTPS:
		return OverHTTPS
	case step < roomKnocks:
		return ToRoom
	}
	return ToGateway
}

// Missed takes a knock that drew nothing. A phone with no place to lose asks the next gateway.
func (l *Line) Missed() {
	l.misses++
	if l.hasTicket = l.hasTicket && l.misses < faithfulKnocks; !l.hasTicket {
		l.gateway = (l.gateway + 1) % l.client.Gateways
	}
}

// TurnedAway takes a knock that found the line too long. It reports whether to ask one other gateway.
func (l *Line) TurnedAway() bool {
	if l.hasTicket || l.askedOther || l.client.Gateways == 1 {
		return false
	}
	l.gateway, l.askedOther = (l.gateway+1)%l.client.Gateways, true
	return true
}

// Answered takes a knock that drew a ticket. If only HTTPS got through, the spend starts by it too.
func (l *Line) Answered(now Time) {
	if !l.onlyHTTPS && l.way() == OverHTTPS {
		l.onlyHTTPS = true
		l.client.blockedUntil.Store(int64(now + blockedFor))
	}
	l.misses, l.hasTicket = 0, true
}

// JoinLine counts a spend that has been refused as under way again, as it may be sent when its turn comes.
func (r *Request) JoinLine() {
	r.client.Sent.begin(&r.ask)
	r.client.Sent.countQueued(&r.ask, 1) // so that no call waits behind it
}

// LeaveLine ends that. The refusal no longer stands if another request for the spend may have been logged meanwhile.
func (r *Request) LeaveLine() {
	r.client.Sent.countQueued(&r.ask, -1)
	if r.client.Sent.end(&r.ask, legacy{refused: true}) {
		r.Ending.Outcome, r.Ending.Stray = AsSentBefore, true
	}
}
