package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

// NoTurnError says that no turn came in the time that the caller allowed. Nothing has been sent.
type NoTurnError struct {
	// Expected is how much longer the wait would have been, or zero if no gateway has said.
	Expected time.Duration
}

func (e *NoTurnError) Error() string {
	if e.Expected == 0 {
		return "no gateway gave a turn in time"
	}
	return fmt.Sprintf("the gateways are busy, and a turn would take about %v more", e.Expected.Round(time.Second))
}

var errNoLine = errors.New("the gateway gives this caller no turns")

const (
	// longestLine is how long AwaitTurn waits if its context has no deadline.
	longestLine = time.Hour
	// leastReturn bounds how often a gateway, or anyone on the path, can make a phone knock.
	leastReturn = 250 * time.Millisecond
	// patientFrom is the time left with which a refused spend asks for a turn, however it was refused.
	patientFrom = time.Minute
)

// turn is a gateway's call to come in.
type turn struct {
	gateway int // by the machine's numbers
	ticket  datagram.Ticket
}

// AwaitTurn waits in a gateway's line, and returns once there is room for the client's next spend. Call it just before
// a spend that can wait, as in a sale, and then sign and send that at once. With no line it takes a round trip.
// If that spend still has the Refusal Overloaded or Unreachable, call it again: the client has kept its place.
//
// It tells Options.OnWait how long the wait should be. If that is beyond the context's deadline, it returns a
// [*NoTurnError] at once. It sends nothing about any state, so giving up leaves nothing in doubt.
func (c *Client) AwaitTurn(ctx context.Context) error {
	until := time.Now().Add(longestLine)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(until) {
		until = deadline
	}
	held := cmp.Or(c.turn.Swap(nil), &turn{gateway: c.route.Current()})
	called, err := c.waitInLine(ctx, until, *held, false)
	if errors.Is(err, errNoLine) { // the spend will find out why, if it matters
		return nil
	}
	c.turn.Store(called)
	return err
}

// waitInLine starts at a gateway, whose ticket it may hold. A hurried caller gives up if its first knock draws nothing.
func (c *Client) waitInLine(ctx context.Context, until time.Time, held turn, hurried bool) (*turn, error) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	line, tooLong := machine.NewLine(c.route.Client, c.clock(), new(c.carriers(true)), held.gateway, held.ticket != datagram.Ticket{}), new(NoTurnError)
	for ctx.Err() == nil {
		k := line.Next()
		if !k.WithTicket {
			held.ticket = datagram.Ticket{}
		}
		s, err := c.knock(ctx, k, held.ticket, time.Until(until))
		switch {
		case errors.Is(err, errNoLine), err != nil && hurried && !k.WithTicket:
			return nil, errNoLine
		case err != nil:
			line.Missed()
			continue
		case s.Call == datagram.GiveUp && !hurried && line.TurnedAway():
			tooLong.Expected = s.Expected
			continue
		case s.Call == datagram.GiveUp || s.Wait > time.Until(until):
			return nil, &NoTurnError{max(s.Expected, s.Wait)}
		}
		line.Answered(c.clock())
		if c.options.OnWait != nil {
			c.options.OnWait(s.Expected)
		}
		held, tooLong.Expected = turn{k.Gateway, s.Ticket}, s.Expected-s.Wait
		if s.Call == datagram.ComeIn && pause(ctx, s.Wait) {
			return &held, nil
		}
		pause(ctx, max(s.Wait, leastReturn))
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil, ctx.Err()
	}
	return nil, tooLong
}

// knock asks once for a turn.
func (c *Client) knock(ctx context.Context, k machine.Knock, ticket datagram.Ticket, patience time.Duration) (s datagram.Summons, err error) {
	ctx, cancel := context.WithTimeout(ctx, k.Listen)
	defer cancel()
	var id datagram.ID
	_, _ = rand.Read(id[:]) // never fails
	if knock := datagram.NewKnock(id, ticket, patience); k.Way == machine.OverHTTPS {
		s, err = c.knockByHTTPS(ctx, k.Gateway, knock)
	} else {
		s, err = c.knockByDatagram(ctx, k, id, knock)
	}
	if err != nil && !errors.Is(err, errNoLine) && !k.MayFailFast {
		<-ctx.Done()
	}
	return s, err
}

func (c *Client) knockByDatagram(ctx context.Context, k machine.Knock, id datagram.ID, knock []byte) (datagram.Summons, error) {
	to := c.datagramGateways[c.route.order[k.Gateway]]
	if k.Way == machine.ToRoom {
		to.address = cmp.Or(to.room, to.address)
	}
	replies := make(chan datagram.Message, 1)
	socket, err := c.paths.DialDatagram(ctx, to.address, func(b []byte) {
		if m, ok := datagram.Parse(b); b == nil || ok && m.Kind == datagram.Turn && m.ID == id {
			select {
			case replies <- m:
			default:
			}
		}
	})
	if err != nil {
		return datagram.Summons{}, err
	}
	defer socket.Close()
	_, _ = socket.Write(knock) // one that cannot be sent is as good as lost
	select {
	case m := <-replies:
		if m.Kind != datagram.Turn {
			return datagram.Summons{}, errSocket
		}
		return m.Summons(), nil
	case <-ctx.Done():
		return datagram.Summons{}, ctx.Err()
	}
}

func (c *Client) knockByHTTPS(ctx context.Context, gateway int, knock []byte) (s datagram.Summons, err error) {
	if !c.mayConnect(ctx) {
		return s, errForbidden
	}
	c.connectDevice(gateway)
	g := c.gateway(gateway)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+datagram.TurnPath+"?knock="+hex.EncodeToString(knock), nil)
	if err != nil {
		return s, err
	}
	response, err := g.Do(request)
	if err != nil {
		return s, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, datagram.MaxSize))
	switch m, ok := datagram.Parse(body); {
	case err != nil:
		return s, err
	case response.StatusCode == http.StatusTooManyRequests || response.StatusCode >= http.StatusInternalServerError:
		return s, errors.New(response.Status)
	case ok && m.Kind == datagram.Turn:
		return m.Summons(), nil
	}
	return s, errNoLine
}

// foundNoRoom reports whether a spend has been refused for overload, and nothing of it can be logged.
func (c *call) foundNoRoom() bool {
	return !c.lookup && c.Ending.Outcome == machine.AsRefused && Refusal(c.Ending.Refusal) == Overloaded
}

// reachedNobody reports whether a spend's last exchange has ended with nothing sent.
func (c *call) reachedNobody() bool {
	return !c.lookup && c.Ending.Clean && c.Ending.Outcome != machine.WithAnswer && c.Ending.Refusal == 0
}

// awaitsTurn has such a spend wait for a turn, as long as its timeout allows. It reports whether one has come.
func (c *call) awaitsTurn(ctx context.Context) bool {
	until := c.endBy.Add(-c.client.timeToSend())
	left, from := time.Until(until), turn{gateway: c.client.route.Current()}
	switch {
	case c.turn != nil && left <= c.Ending.RetryAfter:
		return false
	case c.turn != nil:
		from = *c.turn
	case c.shortestLine > 0 && 2*c.shortestLine <= left: // or a line that slowed a little would only delay the refusal
		from.gateway = c.shortestAt
	case time.Until(c.endBy) < patientFrom:
		return false
	}
	c.JoinLine()
	defer c.LeaveLine()
	if c.turn != nil && !pause(ctx, max(c.Ending.RetryAfter, leastReturn)) {
		return false
	}
	called, err := c.client.waitInLine(ctx, until, from, time.Until(c.endBy) < patientFrom)
	if tooLong, ok := errors.AsType[*NoTurnError](err); ok {
		c.Ending.RetryAfter = max(c.Ending.RetryAfter, tooLong.Expected)
	}
	c.turn, c.shortestLine = cmp.Or(called, c.turn), 0
	return err == nil
}

// timeToSend is what a spend keeps of its timeout for after its turn. With less, a refusal could become Unknown.
func (c *Client) timeToSend() time.Duration {
	return max(min(c.options.Timeout/2, DefaultTimeout(c.network)), 4*time.Second+2*c.network.RoundLength)
}

// noteLine takes a busy gateway's word on how long a turn would take, which is zero if it gives none.
func (c *call) noteLine(gateway int, expected time.Duration) {
	if expected > 0 && (c.shortestLine == 0 || expected < c.shortestLine) {
		c.shortestLine, c.shortestAt = expected, gateway
	}
}

// ticketFor returns what a try at this gateway shows in place of a cookie.
func (c *call) ticketFor(gateway int) (ticket datagram.Ticket) {
	if c.turn != nil && c.turn.gateway == gateway {
		ticket = c.turn.ticket
	}
	return ticket
}

// waitingRoomOf takes a URL that has been checked, and so has no slash at its end.
func waitingRoomOf(network *proof.Network, gateway string) string {
	return cmp.Or(network.WaitingRooms[gateway], network.WaitingRooms[gateway+"/"])
}
