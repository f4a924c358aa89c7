package vectors

import (
	"encoding/json"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/client/machine"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

// turnsFile is turns.json, which docs/reference/datagram.md describes.
type turnsFile struct {
	ID       proof.HexBytes `json:"id"`
	Ticket   proof.HexBytes `json:"ticket"`
	Patience int64          `json:"patience_ms"`
	Knock    proof.HexBytes `json:"knock"`
	Turns    []turnCase     `json:"turns"`
	Lines    []lineCase     `json:"lines"`
}

type turnCase struct {
	verdict
	Datagram proof.HexBytes `json:"datagram"`
	Call     datagram.Call  `json:"call,omitzero"`
	Wait     int64          `json:"wait_ms,omitzero"`
	Expected int64          `json:"expected_ms,omitzero"`
}

type lineCase struct {
	Name        string      `json:"name"`
	Gateways    int         `json:"gateways"`
	Datagrams   bool        `json:"datagrams"`
	MayUseHTTPS bool        `json:"may_use_https"`
	Knocks      []knockCase `json:"knocks"`
}

type knockCase struct {
	Gateway     int    `json:"gateway"`
	Way         string `json:"way"`
	WithTicket  bool   `json:"with_ticket,omitzero"`
	Listen      int64  `json:"listen_ms"`
	MayFailFast bool   `json:"may_fail_fast,omitzero"`
	Answered    bool   `json:"answered,omitzero"`
}

// play makes a knock for each letter of replies, and answers it if that is y.
func (c lineCase) play(replies string) lineCase {
	ask := machine.Ask{Carrier: machine.HTTPS, MayUseHTTPS: c.MayUseHTTPS}
	if c.Datagrams {
		ask.Carrier = machine.Datagram
	}
	line := machine.NewLine(machine.NewClient(machine.Settings{Gateways: c.Gateways, Random: func() float64 { return 0.5 }}), 0, &ask, 0, false)
	for _, reply := range replies {
		k := line.Next()
		c.Knocks = append(c.Knocks, knockCase{k.Gateway, []string{"room", "gateway", "https"}[k.Way], k.WithTicket, k.Listen.Milliseconds(), k.MayFailFast, reply == 'y'})
		if reply == 'y' {
			line.Answered(0)
		} else {
			line.Missed()
		}
	}
	return c
}

func TestTurns(t *testing.T) {
	id, ticket, patience := datagram.ID{1, 2, 3, 4, 5, 6, 7, 8}, datagram.Ticket{0: 0xaa, 15: 0xbb}, 5*time.Minute
	f := turnsFile{ID: id[:], Ticket: ticket[:], Patience: patience.Milliseconds(), Knock: datagram.NewKnock(id, ticket, patience)}
	add := func(name string, valid bool, b []byte) {
		c := turnCase{verdict: verdict{Name: name, Valid: valid}, Datagram: b}
		m, ok := datagram.Parse(b)
		if ok = ok && m.Kind == datagram.Turn && m.ID == id; ok != valid {
			t.Errorf("%s: taken is %v", name, ok)
		} else if ok {
			s := m.Summons()
			c.Call, c.Wait, c.Expected = s.Call, s.Wait.Milliseconds(), s.Expected.Milliseconds()
		}
		f.Turns = append(f.Turns, c)
	}
	turn := func(call datagram.Call, wait, expected time.Duration) []byte {
		return datagram.Summons{Call: call, Ticket: ticket, Wait: wait, Expected: expected}.Message(id, nil).Append(nil)
	}
	good := turn(datagram.ComeBack, time.Minute, 140*time.Second)
	add("come back", true, good)
	add("come in", true, turn(datagram.ComeIn, 250*time.Millisecond, 250*time.Millisecond))
	add("give up, with the longest wait", true, turn(datagram.GiveUp, 0, 1e6*time.Hour))
	add("call 0", false, turn(0, 0, 0))
	add("call 4", false, turn(4, 0, 0))
	add("another version", false, changed(good, 0))
	add("another ID", false, changed(good, 9))
	add("cut short", false, good[:len(good)-1])
	add("leftover byte", false, longer(good))
	add("a Knock", false, f.Knock)
	f.Lines = []lineCase{
		lineCase{"silence slows a phone, and moves it on", 3, true, true, nil}.play("nnnnnnnnnnn"),
		lineCase{"a ticket outlasts a restart, and not a death", 3, true, true, nil}.play("ynnnynnnnny"),
		lineCase{"blocked datagrams give way to HTTPS for good", 2, true, true, nil}.play("nnnnyny"),
		lineCase{"datagrams only", 1, true, false, nil}.play("nnnnnn"),
		lineCase{"a browser", 2, false, true, nil}.play("nyny"),
	}
	golden(t, "turns.json", append(must(json.MarshalIndent(f, "", " ")), '\n'))
}
