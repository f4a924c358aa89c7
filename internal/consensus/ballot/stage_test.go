package ballot

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// honest is how many certifiers follow the protocol: seats 0 to 4. Seats 5 and
// 6 sign whatever the sequencer wants, so three honest votes make a certificate.
const (
	honest       = 5
	honestNeeded = proof.Quorum - (proof.CommitteeSize - honest)
)

func ballotOf(n int) proof.Ballot { return proof.Ballot{Term: uint64(n+1) / 2, Attempt: uint64(n)} }

func anything(chain.Block, *Proposal) error { return nil }

// props makes blocks and signatures. A block is named by its path from the
// genesis: "a" and "b" are rivals for round 1, and "ab" is a child of "a".
type props struct {
	epoch  Epoch
	keys   chaintest.Keys
	blocks map[string]chain.Block
}

func newProps() *props {
	c := chaintest.New("ballots", proof.EmptyRoots(), 0)
	return &props{CurrentEpoch(c.Network, nil), c.Keys, map[string]chain.Block{"": c.Latest().Block}}
}

func parentOf(name string) string { return name[:len(name)-1] }

func (p *props) block(name string) chain.Block {
	if _, ok := p.blocks[name]; !ok {
		parent := p.block(parentOf(name))
		roots := *parent.Roots
		roots[0] = chaintest.Hash(name)
		p.blocks[name] = parent.Child(0, parent.Cut, &roots, parent.Header.Leaves+1, nil)
	}
	return p.blocks[name]
}

func (p *props) sign(seat int, statement []byte) proof.Vote {
	return proof.Vote{Signer: uint8(seat), Signature: proof.Signature(ed25519.Sign(p.keys[seat], statement))}
}

// prepared returns the prepare certificate of a block by these seats and the
// liars, or for ballot 0 the genesis.
func (p *props) prepared(b int, name string, seats []int) *Prepared {
	c := &Prepared{Block: p.block(name)}
	if b == 0 {
		return c
	}
	c.Ballot = ballotOf(b)
	for _, seat := range append(slices.Clone(seats), 5, 6) {
		c.Votes = append(c.Votes, p.sign(seat, p.epoch.PrepareStatement(c.Ballot, c.Block.Header)))
	}
	for i := max(len(name)-MaxAncestors, 1); i < len(name); i++ {
		c.Ancestors = append(c.Ancestors, p.block(name[:i]))
	}
	return c
}

func (p *props) status(seat, b int, lock Rank) Status {
	return Status{p.sign(seat, p.epoch.StatusStatement(ballotOf(b), lock)), lock}
}

// stage is five honest voters, and a lying sequencer that a test directs. The
// sequencer can use only what the honest have really signed.
type stage struct {
	*props
	t        *testing.T
	voters   [honest]Voter
	signers  map[string]Seats // by statement
	statuses map[[2]int]Status
}

func newStage(t *testing.T) *stage {
	s := &stage{props: newProps(), t: t, signers: map[string]Seats{}, statuses: map[[2]int]Status{}}
	for i := range s.voters {
		s.voters[i].Epoch = s.epoch
	}
	return s
}

// answers holds what each certifier that was asked replied.
type answers struct {
	t    *testing.T
	errs map[int]error
}

func (a answers) agreed() {
	a.t.Helper()
	for seat, err := range a.errs {
		if err != nil {
			a.t.Fatalf("certifier %d refused: %v", seat, err)
		}
	}
}

func (a answers) refused(reason string) {
	a.t.Helper()
	for seat, err := range a.errs {
		if err == nil || !strings.Contains(err.Error(), reason) {
			a.t.Fatalf("certifier %d answered %v, want a refusal with %q", seat, err, reason)
		}
	}
}

// ask calls the voters whose seats are the digits of who, and checks the
// contract of Output on the way.
func (s *stage) ask(who string, call func(seat int, v *Voter) (Output, error)) answers {
	s.t.Helper()
	a := answers{s.t, map[int]error{}}
	for _, digit := range who {
		seat := int(digit - '0')
		before := s.voters[seat].State
		out, err := call(seat, &s.voters[seat])
		if changed := s.voters[seat].State != before; changed != out.Changed || err != nil && out.Sign != nil {
			s.t.Fatalf("certifier %d: state changed: %v, but output %+v and error %v", seat, changed, out, err)
		}
		for _, statement := range out.Sign {
			seats := s.signers[string(statement)]
			seats.Add(seat)
			s.signers[string(statement)] = seats
		}
		a.errs[seat] = err
	}
	return a
}

func (s *stage) open(b int, who string) answers {
	s.t.Helper()
	return s.ask(who, func(seat int, v *Voter) (Output, error) {
		out, err := v.Open(ballotOf(b))
		if err == nil {
			s.statuses[[2]int{b, seat}] = Status{s.sign(seat, out.Sign[0]), v.State.Rank()}
		}
		return out, err
	})
}

// cert returns the prepare certificate of a block, which must have the votes.
func (s *stage) cert(b int, name string) *Prepared {
	s.t.Helper()
	var seats []int
	for seat := range honest {
		if s.signers[string(s.epoch.PrepareStatement(ballotOf(b), s.block(name).Header))].Has(seat) {
			seats = append(seats, seat)
		}
	}
	if b > 0 && len(seats) < honestNeeded {
		s.t.Fatalf("%q has no prepare certificate in ballot %d", name, b)
	}
	return s.prepared(b, name, seats)
}

func (s *stage) genesis() *Prepared { return s.cert(0, "") }

// proposal proposes a block on base, with the statuses of the witnesses and the liars.
func (s *stage) proposal(b int, name string, base *Prepared, witnesses string) *Proposal {
	p := &Proposal{Base: *base, Block: s.block(name)}
	if len(name) > int(base.Block.Header.Round)+1 {
		parent := s.block(parentOf(name))
		p.Parent = &parent
	}
	for _, digit := range witnesses {
		p.Statuses = append(p.Statuses, s.statuses[[2]int{b, int(digit - '0')}])
	}
	p.Statuses = append(p.Statuses, s.status(5, b, Rank{}), s.status(6, b, Rank{}))
	return p
}

func (s *stage) send(b int, p *Proposal, who string) answers {
	s.t.Helper()
	return s.ask(who, func(_ int, v *Voter) (Output, error) { return v.Prepare(ballotOf(b), p, anything) })
}

// prepare proposes a block to some certifiers, justified by their own statuses.
func (s *stage) prepare(b int, name string, base *Prepared, who string) answers {
	s.t.Helper()
	return s.send(b, s.proposal(b, name, base, who), who)
}

func (s *stage) commit(b int, cert *Prepared, who string) answers {
	s.t.Helper()
	return s.ask(who, func(_ int, v *Voter) (Output, error) { return v.Lock(ballotOf(b), cert) })
}

// wantCertified checks which blocks the sequencer could now show a client.
func (s *stage) wantCertified(want ...string) {
	s.t.Helper()
	var got []string
	for name, block := range s.blocks {
		for b := range 8 {
			if s.signers[string(s.epoch.LockStatement(ballotOf(b), block.Header))].Len() < honestNeeded {
				continue
			}
			for end := max(len(name)-MaxAncestors, 1); end <= len(name); end++ { // one Commit takes its ancestors too
				if !slices.Contains(got, name[:end]) {
					got = append(got, name[:end])
				}
			}
		}
	}
	slices.Sort(got)
	if fmt.Sprint(got) != fmt.Sprint(want) {
		s.t.Fatalf("certified %q, want %q", got, want)
	}
}
