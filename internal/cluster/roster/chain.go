package roster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/proof"
)

// MaxChainSize bounds a chain as it is sent. It leaves room for a thousand links beside the largest roster.
const MaxChainSize = MaxSignedSize + 3<<19

// Vote is one seat's signature.
type Vote struct {
	Seat      uint8           `json:"seat"`
	Signature proof.Signature `json:"signature"`
}

// Votes are the signatures of several seats for one statement, in order of seat.
type Votes []Vote

// Quorum reports whether five of the committee signed the statement, and nobody else claims to have.
func (votes Votes) Quorum(committee proof.Committee, statement []byte) bool {
	if len(votes) < proof.Quorum {
		return false
	}
	for i, v := range votes {
		if v.Seat >= Seats || i > 0 && v.Seat <= votes[i-1].Seat || !committee[v.Seat].Verify(statement, v.Signature) {
			return false
		}
	}
	return true
}

// CommitStatement is what five seats sign to choose an entry.
func CommitStatement(network proof.Hash, height uint64, entry proof.Hash) []byte {
	return Statement("commit", network, height, entry)
}

// InstalledStatement is what a seat signs once it obeys an entry. Five of those make the entry count.
func InstalledStatement(network proof.Hash, height uint64, entry proof.Hash) []byte {
	return Statement("installed", network, height, entry)
}

// Chosen is an entry with the votes that chose it. The one at height 0 has none.
type Chosen struct {
	Entry   Entry `json:"entry"`
	Commits Votes `json:"commits,omitempty"`
}

// Chain proves an entry to a node that has any earlier one. It leaves out all entries between
// them but those that changed a certifier's key, so it grows with nothing else.
type Chain struct {
	// Links are the earlier entries that are links, from height 0 on.
	Links  []Chosen `json:"links,omitempty"`
	Newest Chosen   `json:"newest"`
	// Installed is empty until the newest entry counts.
	Installed Votes `json:"installed,omitempty"`
	// Signed is the newest entry's roster, which has no signature if the seats derived it. It may be left out for a node that has it.
	Signed []byte `json:"signed_roster"`
}

// Entry returns the newest entry.
func (c *Chain) Entry() *Entry { return &c.Newest.Entry }

// Height is the newest entry's.
func (c *Chain) Height() uint64 { return c.Newest.Entry.Height }

// Counts reports whether five seats have installed the newest entry. Only a View's word is verified.
func (c *Chain) Counts() bool { return len(c.Installed) > 0 }

// Beyond reports whether c claims more than other: a higher entry, or that the same one counts.
func (c *Chain) Beyond(other *Chain) bool {
	return c.Height() > other.Height() || c.Height() == other.Height() && c.Counts() && !other.Counts()
}

// AwaitsRoster reports whether the operator's key has been rotated, and the new one has yet to sign a roster.
func (c *Chain) AwaitsRoster() bool {
	return c.Height() > 0 && !Unverified(c.Signed).Lists(OperatorName, c.Entry().Operator[:])
}

// Bare returns the chain without its roster.
func (c *Chain) Bare() Chain {
	bare := *c
	bare.Signed = nil
	return bare
}

// View is a chain that has been verified, with its roster opened. It is immutable once shared.
type View struct {
	Chain
	// Roster lists the entry's operator's key, even if a former one signed it.
	Roster *Roster
}

// Origin is the hash of the last roster that the operator signed whole. Only steps and approved certifiers have changed it since.
func (v *View) Origin() proof.Hash {
	if v.Roster.DerivedFrom != (proof.Hash{}) {
		return v.Roster.DerivedFrom
	}
	return HashOf(v.Signed)
}

// Unchained returns the view of a node that has only a roster, at height 0.
func Unchained(r *Roster, signed []byte) *View {
	return &View{Chain{Newest: Chosen{Entry: First(r.Committee())}, Signed: signed}, r}
}

// Successor returns the view at the next height, with no votes and nothing else changed as yet.
func (v *View) Successor() *View {
	next := &View{Chain{Links: v.Links, Newest: Chosen{Entry: v.Entry().Successor()}, Signed: v.Signed}, v.Roster}
	if v.Entry().Link {
		next.Links = append(slices.Clip(v.Links), v.Newest)
	}
	return next
}

// Reasons why a chain is not taken.
var (
	// ErrNoRoster means that the chain is true, and came without a roster that the node lacks.
	ErrNoRoster = errors.New("the entry came without its roster")
	// ErrOtherChain means that the chain does not lead on from what the node knows.
	ErrOtherChain = errors.New("the chain of rosters does not continue this node's")
)

// Follow verifies a chain that is Beyond v. The result is chosen, and may not count yet.
//
// A view at height 0 has no entry to start from. It starts from sitting, the newest
// committee that the rounds' handovers prove, which no operator's key can appoint.
func (v *View) Follow(network proof.Hash, sitting proof.Committee, c *Chain) (*View, error) {
	if !c.Beyond(&v.Chain) {
		return nil, fmt.Errorf("entry %d: %w", c.Height(), ErrOutdated)
	}
	var known []Chosen // the links that v has verified
	if v.Height() == 0 {
		// Five of a link's keys chose the entry after it. Four of those sit, so two are honest.
		near := func(l Chosen) bool {
			return l.Entry.Committee() == sitting || oneKeyApart(l.Entry.Committee(), sitting)
		}
		if !slices.ContainsFunc(c.Links, near) {
			return nil, ErrOtherChain
		}
	} else if known = v.Successor().Links; c.Height() == v.Height() {
		known = v.Links
	}
	if len(known) > len(c.Links) || c.Height() == v.Height() && *c.Entry() != *v.Entry() {
		return nil, ErrOtherChain
	}
	next := &View{Chain: Chain{slices.Concat(known, c.Links[len(known):]), c.Newest, c.Installed, c.Signed}}
	if err := next.verify(network, len(known)); err != nil {
		return nil, err
	}
	if e := c.Entry(); v.Height() > 0 && e.Roster == v.Entry().Roster && e.Operator == v.Entry().Operator {
		next.Signed, next.Roster = v.Signed, v.Roster
		return next, nil
	} else if len(c.Signed) == 0 {
		next.Signed = v.Signed
	}
	var err error
	if next.Roster, err = next.open(); err != nil {
		return nil, err
	}
	return next, nil
}

func oneKeyApart(a, b proof.Committee) bool {
	differ := 0
	for seat := range a {
		if a[seat] != b[seat] {
			differ++
		}
	}
	return differ == 1
}

// Reopen checks a chain that the node has verified before, and stored.
func (c *Chain) Reopen(network proof.Hash) (*View, error) {
	if err := c.verify(network, 0); err != nil {
		return nil, err
	}
	r, err := c.open()
	return &View{*c, r}, err
}

// verify checks that each link but the first known ones, and the newest entry, was chosen by the keys of the link before.
func (c *Chain) verify(network proof.Hash, known int) error {
	if len(c.Links) == 0 || c.Links[0].Entry != First(c.Links[0].Entry.Committee()) || len(c.Links[0].Commits) > 0 {
		return errors.New("the chain of rosters does not start at height 0")
	}
	links := append(slices.Clip(c.Links), c.Newest)
	for i := max(known, 1); i < len(links); i++ {
		voters, e := &links[i-1].Entry, &links[i].Entry
		if e.Voters != voters.Hash() || e.Height <= voters.Height {
			return ErrOtherChain
		}
		if !links[i].Commits.Quorum(voters.Committee(), CommitStatement(network, e.Height, e.Hash())) {
			return fmt.Errorf("five seats did not choose entry %d", e.Height)
		}
	}
	e := c.Entry()
	vacant := func(v Vote) bool { return e.Seats[v.Seat].Vacant() }
	if c.Counts() && (!c.Installed.Quorum(e.Committee(), InstalledStatement(network, e.Height, e.Hash())) || slices.ContainsFunc(c.Installed, vacant)) {
		return fmt.Errorf("five seats did not install entry %d", e.Height)
	}
	return nil
}

// open reads the newest entry's roster. The entry's hash vouches for it.
func (c *Chain) open() (*Roster, error) {
	if HashOf(c.Signed) != c.Entry().Roster {
		return nil, ErrNoRoster
	}
	r := Unverified(c.Signed)
	if err := r.Check(); err != nil {
		return nil, err
	}
	return r.UnderOperator(c.Entry().Operator), nil
}

// UnderOperator returns the roster as it stands once the operator has this key. Whatever a thief made of it, the key can reach every node.
func (r *Roster) UnderOperator(key proof.PublicKey) *Roster {
	under := r.Next()
	under.Version, under.Steps, under.DerivedFrom = r.Version, r.Steps, r.DerivedFrom
	if !r.Lists(OperatorName, key[:]) {
		nobodys := sha256.Sum256(key[:])
		for i := range under.Nodes { // the new key is no secret
			n := &under.Nodes[i]
			if at := slices.IndexFunc(n.FormerKeys, func(k ed25519.PublicKey) bool { return bytes.Equal(k, key[:]) }); at >= 0 && n.Role != Operator {
				n.FormerKeys[at] = nobodys[:]
			} else if bytes.Equal(n.Key, key[:]) {
				n.Key = nobodys[:]
			}
		}
		operator := NewNode(Operator, 0, 0)
		operator.Key = ed25519.PublicKey(key[:])
		under.Reinstate(operator)
	}
	under.makeIndex()
	return under
}
