package gate

import (
	"context"
	"encoding/hex"
	"strings"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// A scan that finds another ahead of it looks this often, and this many times, for that one to end.
const (
	lookEvery = 50 * time.Millisecond
	looks     = 100
)

const recordAgain = 500 * time.Millisecond

// The ends of the records' names.
const (
	begun   = ".begun"   // the scan with this payload has not ended in a verdict
	gaveUp  = ".gave-up" // and it never will
	held    = ".held"    // it saw its receipt. This stays, or a scan that ended would look like one whose records were lost
	doubted = ".doubted" // the ticket has been called doubtful
	shut    = ".shut"    // the ticket: a scan that held its receipt did not open, and may have removed its record
	alive   = ".alive-"  // and a count: the scan has waited that many times aliveEvery for its receipt
)

// scan is one call of Admit. The TypeScript SDK makes the same records and spends, so gates in the two may share their Scans.
type scan struct {
	Gate
	phone        Phone
	signed       int // how many steps the phone has signed
	id, payload  proof.Hash
	ticket, last client.Result
	claimed      bool // a receipt may be bound to this scan's payload
	held         bool // and one is known to be
}

func (s *scan) run(ctx context.Context) (Verdict, error) {
	spend, err := s.sign(s.phone.Source)
	if err != nil {
		return Undecided, err
	}
	receipt, err := s.sign(nextReceipt(spend.Owner, spend.Source)) // now, while the holder's phone is still at the reader
	if err != nil {
		return Undecided, err
	}
	s.id = spend.StateID()
	if err := s.Scans.Add(s.record(s.payload, begun)); err != nil {
		return Undecided, err
	}
	if proved, err := s.send(ctx, spend); !proved {
		return Undecided, err // the record stays, as even a refused spend can be certified later
	}
	s.ticket = s.last
	bound := s.ticket.Payload
	if !strings.HasPrefix(string(bound[nameSize:]), tag) {
		// A gate of an earlier release spent no receipt, so its record may be a copy of one that it took.
		return s.either(s.id.String()+"-"+bound.String(), Doubtful, Used)
	}
	if verdict, err := s.either(s.id.String()+doubted, Doubtful, Undecided); verdict != Undecided || err != nil {
		return verdict, err
	}
	if nameIn(bound) != s.Name {
		// If these records know of no scan that was left undecided, the ticket is the named gate's.
		verdict, err := s.either(s.record(bound, begun), Undecided, Used)
		if verdict == Used {
			verdict, err = s.either(s.id.String()+shut, Undecided, Used)
		}
		if verdict != Undecided || err != nil {
			return verdict, err
		}
	}
	return s.claim(ctx, receipt)
}

// claim spends the ticket's receipts in turn, until one is this scan's, or is that of a scan that did not give up.
func (s *scan) claim(ctx context.Context, receipt proof.SignedSpend) (Verdict, error) {
	for late := false; ; late = true {
		s.claimed = true
		if proved, err := s.sendReceipt(ctx, receipt, late); !proved {
			return Undecided, err
		}
		if s.last.Outcome == client.Certified {
			s.held = true
			return s.finish()
		}
		s.claimed = false
		verdict, err := s.awaitOther(ctx, s.last)
		if verdict != Undecided || err != nil {
			return verdict, err
		}
		if receipt, err = s.sign(nextReceipt(receipt.Owner, receipt.Source)); err != nil {
			return Undecided, err
		}
	}
}

// finish ends the scan that holds the receipt. It removes its record and then looks for a doubt, and a
// scan that doubts does the reverse, so Admit never tells its caller to open for a ticket that has been called doubtful.
func (s *scan) finish() (Verdict, error) {
	if err := s.Scans.Add(s.record(s.payload, held)); err != nil {
		return Undecided, err
	}
	if s.Open != nil {
		return s.open()
	}
	if err := s.end(); err != nil {
		return Undecided, err
	}
	return s.either(s.id.String()+doubted, Doubtful, Admit)
}

func (s *scan) end() error {
	_, err := s.Scans.Take(s.record(s.payload, begun))
	return err
}

// open ends the scan only once the gate has opened. From that call on it cannot give up, whatever fails.
func (s *scan) open() (Verdict, error) {
	if verdict, err := s.either(s.id.String()+doubted, Doubtful, Admit); verdict != Admit {
		return verdict, err
	}
	if s.Open() != nil {
		_ = s.ensure(s.id.String() + doubted) // without it, a rescan takes longer to say the same
		return Doubtful, nil
	}
	_ = s.end() // if the record stays, a rescan is Doubtful
	return Admit, nil
}

// ended reports whether the records show that a scan saw its receipt, and then removed its record.
func (s *scan) ended(payload proof.Hash) (bool, error) {
	if unfinished, err := s.Scans.Has(s.record(payload, begun)); unfinished || err != nil {
		return false, err
	}
	return s.Scans.Has(s.record(payload, held))
}

// awaitOther finds how the scan that holds a receipt ended. It is Undecided, with no error,
// if that one gave up. If it neither ends nor shows that it is alive, it died, or the records are a copy.
func (s *scan) awaitOther(ctx context.Context, receipt client.Result) (Verdict, error) {
	age := time.Duration(receipt.AsOfRound-receipt.Round) * s.Client.Network().RoundLength
	for look, signs := 1, 0; ; look++ {
		if count, err := s.countSigns(receipt.Payload, signs); err != nil {
			return Undecided, err
		} else if count > signs {
			look, signs = 1, count
		}
		ended, err := s.ended(receipt.Payload)
		if err != nil {
			return Undecided, err
		}
		if verdict, err := s.either(s.id.String()+doubted, Doubtful, Undecided); verdict != Undecided || err != nil {
			return verdict, err
		}
		if gone, err := s.Scans.Has(s.record(receipt.Payload, gaveUp)); gone || err != nil {
			return Undecided, err
		}
		switch {
		case ended:
			return Used, nil
		case look == looks, ctx.Err() != nil && age >= time.Duration(signs)*aliveEvery+looks*lookEvery:
			if err := s.ensure(s.id.String() + doubted); err != nil {
				return Undecided, err
			}
			if ended, err := s.ended(receipt.Payload); err != nil {
				return Undecided, err
			} else if ended {
				return Used, nil
			}
			return Doubtful, nil
		case ctx.Err() != nil:
			return Undecided, ctx.Err()
		}
		time.Sleep(lookEvery)
	}
}

// giveUp lets later scans pass this one's receipt. It goes on trying, as the ticket is doubtful without the record.
func (s *scan) giveUp() {
	if s.claimed && s.ensure(s.record(s.payload, gaveUp)) != nil || s.held && s.ensure(s.id.String()+shut) != nil {
		time.AfterFunc(recordAgain, s.giveUp)
	}
}

// ensure adds a name, which may be there already.
func (s *scan) ensure(name string) error {
	if found, err := s.Scans.Has(name); found && err == nil {
		return nil
	}
	return s.Scans.Add(name)
}

// either chooses a verdict by whether a name is there.
func (s *scan) either(name string, there, absent Verdict) (Verdict, error) {
	switch found, err := s.Scans.Has(name); {
	case err != nil:
		return Undecided, err
	case found:
		return there, nil
	}
	return absent, nil
}

// send reports whether the spend's state is proved to be bound, to whatever payload.
func (s *scan) send(ctx context.Context, spend proof.SignedSpend) (proved bool, err error) {
	s.last, err = s.Client.SpendSigned(ctx, spend)
	return s.last.Outcome == client.Certified || s.last.Outcome == client.Conflict, err
}

// sign asks for the next step: the ticket, and then each receipt in turn.
func (s *scan) sign(source proof.Hash) (proof.SignedSpend, error) {
	s.signed++
	return s.phone.sign(s.Client.Network().ID, s.signed-1, source, s.payload)
}

// record has the state ID too, or a holder could bind a second ticket to the payload of another's scan.
func (s *scan) record(payload proof.Hash, kind string) string {
	return s.id.String() + "-" + hex.EncodeToString(payload[nameSize:]) + kind
}
