// Package gate admits each ticket once.
//
//	g := gate.Gate{Client: c, Name: "north-3", Scans: gate.Folder("scans"), Open: turnstile.Open}
//	decision, err := g.AdmitPhone(ctx, gate.Phone{Owner: owner, Source: source, Ask: reader.Exchange})
//
// The phone gives each request to its Ticket, and never lets a reader reach its key.
//
// Certified alone must not open a gate: the same spend can be Certified every time
// that it is sent. So each scan has a new random payload, which it records before sending it.
// It spends the ticket to that payload, and then the ticket's receipt, a second state of the
// same key. The gate opens only for the scan that sees a receipt certified to its own payload.
// No disk can grant that, so no copy of one can grant it again.
//
// A scan that gives up records that it did, which stays true in every copy. Only then may
// another scan pass its receipt, and try the next one. So after a timeout the holder just scans again.
package gate

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"fmt"
	"regexp"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Gate is one entrance. It is safe for concurrent use.
type Gate struct {
	Client *client.Client
	// Name is 1 to 16 printable ASCII characters. It starts each payload, so that another gate can say where a ticket was used.
	Name string
	// Scans must outlive a crash. Gates that share them can finish each other's scans.
	Scans Scans
	// Open lets the holder through, and returns at once. Admit calls it before it records the admission, so a
	// crash or an error leaves the ticket Doubtful. If it is nil the caller opens, and a crash just before that leaves it Used.
	Open func() error
}

// Verdict is what a gate should do.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota // stay shut, and scan again
	Admit                    // open, unless Gate.Open has
	Used                     // stay shut: the ticket was admitted before, or was spent elsewhere
	// Doubtful is for a ticket that a gate was about to admit, when no record says whether it did: it died
	// or froze just then, or its Scans were restored. Stay shut, and call an attendant. No later scan admits it.
	Doubtful
)

func (v Verdict) String() string { return [...]string{"undecided", "admit", "used", "doubtful"}[v] }

// Decision is the answer to one scan.
type Decision struct {
	Verdict Verdict
	// Gate names the gate whose scan the ticket is bound to, if any. If that gate has other
	// Scans, and left the ticket Undecided, it will still admit it. A holder can put any name here.
	Gate string
	// Result has the proof, or the reason for Undecided.
	Result client.Result
}

// A payload is the gate's name, padded with zeros to nameSize, then the tag, and then random bytes.
const (
	nameSize = 16
	tag      = "receipts"
)

var validName = regexp.MustCompile(`^[ -~]{1,16}$`)

// Admit is AdmitPhone for a ticket that hands over its key, as a printed one must. The key has to be at the gate:
// a phone that signed whatever this asks for would also sign its ticket away.
func (g Gate) Admit(ctx context.Context, key crypto.Signer, source proof.Hash) (Decision, error) {
	owner, err := proof.NewOwner(key.Public())
	if err != nil {
		return Decision{}, err
	}
	return g.AdmitPhone(ctx, Phone{owner, source, Ticket{g.Client.Network().ID, key, source}.Answer})
}

// AdmitPhone spends the ticket that a phone shows. The caller has checked that this
// state is a ticket for this entrance. It takes two rounds, and the phone also signs for
// the ticket's receipts. With an error the verdict is Undecided.
//
// If an earlier scan gave up on its receipt, this one gives its own 15 s, even past the deadline
// of ctx or the client's Timeout. Cancelling ctx before that deadline still ends it.
func (g Gate) AdmitPhone(ctx context.Context, phone Phone) (Decision, error) {
	if !validName.MatchString(g.Name) {
		return Decision{}, fmt.Errorf("a gate's name must be 1 to %d printable ASCII characters, not %q", nameSize, g.Name)
	}
	s := scan{Gate: g, phone: phone}
	copy(s.payload[:], g.Name)
	copy(s.payload[nameSize:], tag)
	rand.Read(s.payload[nameSize+len(tag):])
	verdict, err := s.run(ctx)
	if verdict == Undecided {
		s.giveUp()
		return Decision{Result: s.last}, err
	}
	if !s.held {
		_, _ = g.Scans.Take(s.record(s.payload, begun)) // only tidying
	}
	return Decision{Verdict: verdict, Gate: nameIn(s.ticket.Payload), Result: s.ticket}, nil
}

func nameIn(payload proof.Hash) string {
	name := bytes.TrimRight(payload[:nameSize], "\x00")
	if !validName.Match(name) {
		return ""
	}
	return string(name)
}
