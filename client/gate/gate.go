// Package gate admits each ticket once.
//
//	g := gate.Gate{Client: c, Name: "north-3", Scans: gate.Folder("scans")}
//	decision, err := g.Admit(ctx, ticketKey, ticketSource)
//	if decision.Verdict == gate.Admit { ... }
//
// Certified alone must not open a gate: the same spend is Certified every time that
// it is sent. So each scan spends the ticket to a new random payload, and records
// that payload before sending it. The network binds the ticket to one payload for
// ever, and the gate opens for whoever removes that payload's record. That can happen
// only once. It need not be the scan that made the record, so after a timeout or a
// crash the holder just scans again.
//
// A copy of the records could be removed a second time. So before it removes one, the gate
// spends a second state, the scan's receipt, to a payload that it keeps only in memory. A record
// whose receipt another process spent never opens the gate.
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
}

// Verdict is what a gate should do.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota // stay shut, and scan again
	Admit                    // open
	Used                     // stay shut: the ticket was admitted before, or was spent elsewhere
	// Doubtful is for a ticket that a gate was about to admit, when no record says whether it did:
	// it died just then, or its Scans were restored. Stay shut, and call an attendant.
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

// nameSize is the part of a payload that holds the name, padded with zeros. The rest is random.
const nameSize = 16

var validName = regexp.MustCompile(`^[ -~]{1,16}$`)

// Admit spends the ticket that key and source make up. The caller has checked that this
// state is a ticket for this entrance. With an error the verdict is Undecided.
func (g Gate) Admit(ctx context.Context, key crypto.Signer, source proof.Hash) (Decision, error) {
	spend, err := g.sign(key, source)
	if err != nil {
		return Decision{}, err
	}
	id := spend.StateID()
	if err := g.Scans.Add(scanName(id, spend.Payload)); err != nil {
		return Decision{}, err
	}
	result, err := g.Client.SpendSigned(ctx, spend)
	if result.Outcome != client.Certified && result.Outcome != client.Conflict {
		return Decision{Result: result}, err // the record stays, as even a refused spend can be certified later
	}
	if result.Outcome == client.Conflict {
		_, _ = g.Scans.Take(scanName(id, spend.Payload)) // only tidying: this payload can never be bound
	}
	bound := scanName(id, result.Payload)
	if scans, ok := g.Scans.(Secrets); ok {
		return g.finish(ctx, scans, bound, result)
	}
	switch first, err := g.Scans.Take(bound); {
	case err != nil:
		return Decision{Result: result}, err
	case first:
		return decided(Admit, result), nil
	}
	return decided(Used, result), nil
}

func decided(verdict Verdict, ticket client.Result) Decision {
	return Decision{Verdict: verdict, Gate: nameIn(ticket.Payload), Result: ticket}
}

func (g Gate) sign(key crypto.Signer, source proof.Hash) (proof.SignedSpend, error) {
	if !validName.MatchString(g.Name) {
		return proof.SignedSpend{}, fmt.Errorf("a gate's name must be 1 to %d printable ASCII characters, not %q", nameSize, g.Name)
	}
	var payload proof.Hash
	copy(payload[:], g.Name)
	rand.Read(payload[nameSize:])
	network := g.Client.Network().ID
	spend, err := proof.Sign(network, key, source, payload, 0)
	if err != nil {
		return spend, err
	}
	// The signer may be a stranger's phone. Without this, one that lacks the key could finish the holder's scan.
	return spend, spend.Verify(network)
}

// scanName has the state ID too, or a holder could bind a second ticket to the payload of an unfinished scan.
func scanName(id, payload proof.Hash) string { return id.String() + "-" + payload.String() }

func nameIn(payload proof.Hash) string {
	name := bytes.TrimRight(payload[:nameSize], "\x00")
	if !validName.Match(name) {
		return ""
	}
	return string(name)
}
