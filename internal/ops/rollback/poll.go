package rollback

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

func init() {
	wire.Register[Request]()
	wire.Register[Answer]()
}

// Request asks a node for its newest round. It answers even while it waits to start.
type Request struct {
	Nonce uint64 // differs at each start, so that an old answer does not count
	Round uint64 // the asker's newest
	Entry uint64 // the height of the asker's
	// HasLock is the rank of the lock that this node has already sent it.
	HasLock ballot.Rank `cbor:",omitzero"`
}

// Answer answers a Request. With no Nonce, it shows a certifier a round that it did not ask for.
type Answer struct {
	Nonce  uint64
	Latest wire.Latest // thin, unless it is later than the asker's
	// Chain is set if the node's entry is higher than the asker's.
	Chain *roster.Chain `cbor:",omitempty"`
	// Unchained is the version of the node's roster, if it has no entry yet.
	Unchained uint64 `cbor:",omitempty"`
	// Proven says that the node's data has followed the network. A certifier's is then intact.
	Proven bool
	// Live says that it has seen the network certify a round since its process started, or has inherited a Continuity.
	Live bool
	// ArchiveRead says that Latest is at least the archive's newest round.
	ArchiveRead bool
	// Unreadable says that its disk may hold a later round than Latest.
	Unreadable bool `cbor:",omitempty"`
	// Reached is a later round that it once stored, and has lost.
	Reached uint64 `cbor:",omitempty"`
	// Emptied says that it has run before, and then found no data. Its disk may only be not mounted.
	Emptied bool `cbor:",omitempty"`
	// MayBeNew says that it may never have run. If no node has a round, its disk is then taken to have none.
	MayBeNew bool `cbor:",omitempty"`
	// Locked is the round that a certifier had locked when its process started.
	Locked uint64 `cbor:",omitempty"`
	// LockedNow is the round that it has locked since, perhaps by adopting a peer's lock.
	LockedNow uint64 `cbor:",omitempty"`
	// Lock is a certifier's present lock, for another certifier that may lack it.
	Lock *ballot.Prepared `cbor:",omitempty"`
	// Running says that it has come through its own wait.
	Running bool `cbor:",omitempty"`
	// InDoubt says that a certifier has too few intact seats, and asks for its operator's word in their place.
	InDoubt bool `cbor:",omitempty"`
	// QuorumStart says that a certifier's operator has approved starting on a quorum.
	QuorumStart bool `cbor:",omitempty"`
	// ArchiveEnd is the last round of which the archive has a trace, once a replica has read it to its end.
	ArchiveEnd *uint64 `cbor:",omitempty"`
}

const (
	// someHonest is enough certifiers to include an honest one.
	someHonest = proof.CommitteeSize - proof.Quorum + 1

	theArchive = "the archive"
	aStranger  = "a node that the roster lacks"
)

// poll collects the answers for one start of a node.
type poll struct {
	env   loop.Env
	role  roster.Role
	nonce uint64
	own   wire.Latest
	// ownLock is the round that this node had locked at its start, if it is a certifier.
	ownLock uint64

	// owing holds the peers that were asked since they last answered. Only their
	// answers are checked, so a liar cannot keep the loop busy with signatures.
	owing   map[string]bool
	answers map[string]answered
	// shown holds the verified rounds of the answers, the archive's and a stranger's.
	shown map[string]wire.Latest
	// locks holds the last lock that each certifier has sent, unverified.
	locks map[string]*ballot.Prepared

	// An answer with a later round is large, so repeats are paced until a certifier's shows that this node is level.
	repeats map[string]*loop.Repeats
	level   bool

	began     time.Duration
	shortAt   time.Duration // when it last had too few approvals for a quorum start
	listened  bool          // for listenFor
	heardFive bool          // certifiers, this one included
}

// answered is an answer, and the key that gave it.
type answered struct {
	*Answer
	key ed25519.PublicKey
}

func newPoll(env loop.Env, role roster.Role, own wire.Latest) *poll {
	return &poll{
		env: env, role: role, own: own, nonce: env.Rand().Uint64() | 1, began: env.Elapsed(), shortAt: env.Elapsed(),
		repeats: map[string]*loop.Repeats{}, owing: map[string]bool{}, answers: map[string]answered{}, shown: map[string]wire.Latest{},
		locks: map[string]*ballot.Prepared{},
	}
}

// holders lists the other nodes, each of which remembers a round. A learner has shown nobody its own, and is not asked.
func (p *poll) holders() []roster.Node {
	return slices.DeleteFunc(p.env.Roster().Servers(), func(n roster.Node) bool { return n.Name == p.env.Name || n.Role == roster.Learner })
}

// answerOf returns nil unless the peer has answered under the key that it has now.
func (p *poll) answerOf(peer roster.Node) *Answer {
	if a := p.answers[peer.Name]; a.key.Equal(peer.Key) {
		return a.Answer
	}
	return nil
}

// ask asks those whose answer it lacks. It keeps asking those whose state matters, and may change: the
// certifiers, the candidates and, for a certifier whose network may be new, the replicas that read the archive.
func (p *poll) ask() {
	unheard := map[string]bool{}
	for _, u := range p.unheard() {
		unheard[u.name] = true
	}
	mayBeNew := p.role == roster.Certifier && p.knowsNoRound()
	candidates := p.env.Roster().Candidates()
	for _, peer := range p.holders() {
		mayChange := peer.Role == roster.Certifier || peer.Role == roster.Aggregator && mayBeNew ||
			slices.ContainsFunc(candidates, func(n roster.Node) bool { return n.Name == peer.Name })
		if p.repeats[peer.Name] == nil {
			p.repeats[peer.Name] = new(loop.Repeats)
		}
		if (mayChange || unheard[peer.Name]) && (p.level || p.repeats[peer.Name].Ask(p.env.Elapsed())) {
			p.owing[peer.Name] = true
			p.env.Send(peer.Name, &Request{Nonce: p.nonce, Round: p.own.Round.Header.Round, Entry: p.env.Entry().Height, HasLock: p.locks[peer.Name].Rank()})
		}
	}
}

func (p *poll) take(from roster.Node, m *Answer) {
	if m.Nonce != p.nonce || !p.owing[from.Name] {
		return
	}
	delete(p.owing, from.Name)
	p.answers[from.Name] = answered{m, from.Key}
	if m.Lock != nil && from.Role == roster.Certifier {
		p.locks[from.Name] = m.Lock
	}
	p.heardFive = p.heardFive || p.certifiersHeard() >= proof.Quorum
	round := m.Latest.Round
	p.repeats[from.Name].Answered(p.env.Elapsed())
	p.level = p.level || from.Role == roster.Certifier && round.Thin()
	if before, ok := p.shown[from.Name]; !ok || before.Round.Header != round.Header || before.Round.Thin() && !round.Thin() {
		delete(p.shown, from.Name)
		if shown, ok := verified(p.env, m.Latest); ok {
			p.shown[from.Name] = shown
		}
	}
}

func (p *poll) takeArchived(newest wire.Latest) {
	if newest.Round.Header.Round > p.own.Round.Header.Round {
		p.shown[theArchive] = newest
	}
}

// takeFromStranger keeps the latest round that strangers have shown, unless that has been refuted since.
func (p *poll) takeFromStranger(shown wire.Latest) {
	if before, ok := p.shown[aStranger]; !ok || p.refuted(before) || before.Round.Header.Round < shown.Round.Header.Round {
		p.shown[aStranger] = shown
	}
}

// count counts the peers whose answers say so.
func (p *poll) count(peers []roster.Node, says func(*Answer) bool) (count int) {
	for _, peer := range peers {
		if answer := p.answerOf(peer); answer != nil && says(answer) {
			count++
		}
	}
	return count
}

func (p *poll) certifiersHeard() int {
	heard := p.count(p.env.Roster().Certifiers(), func(*Answer) bool { return true })
	if p.role == roster.Certifier {
		heard++
	}
	return heard
}

// warm reports whether the network has certified rounds since these peers started. They
// came through a cold start themselves, and have missed nothing since.
func (p *poll) warm() bool {
	nodes, live := p.env.Roster(), func(a *Answer) bool { return a.Live }
	return p.count(nodes.Certifiers(), live) >= someHonest || p.candidatesSay(live)
}

// knowsNoRound reports whether neither the node, nor the archive, nor any answer so far has a certified round.
func (p *poll) knowsNoRound() bool {
	return p.own.Round.Header.Round == 0 && len(p.shown) == 0
}

// candidatesSay reports whether the answers of a quorum of the candidates say so.
func (p *poll) candidatesSay(says func(*Answer) bool) bool {
	return p.env.Roster().CandidateQuorum(func(n roster.Node) bool { return p.count([]roster.Node{n}, says) > 0 })
}

// mostOf reports whether the answers of a majority of the peers say so.
func (p *poll) mostOf(peers []roster.Node, says func(*Answer) bool) bool {
	return 2*p.count(peers, says) > len(peers)
}

// locked reports whether three certifiers had locked a round, or a later one. One of them is
// honest, so a certifier that counts them has been sent that lock, and adopts it before it votes.
func (p *poll) locked(round uint64) bool {
	seats := p.count(p.env.Roster().Certifiers(), func(answer *Answer) bool { return answer.Locked >= round })
	if p.role == roster.Certifier && p.ownLock >= round {
		seats++
	}
	return seats >= someHonest
}

// lockBinds reports whether five certifiers have such a lock by now. Three of them are honest, so no rival can be prepared.
// A replica needs that, since the certifiers may have started without hearing the one honest seat that it has heard.
func (p *poll) lockBinds(round uint64) bool {
	has := func(a *Answer) bool { return max(a.Locked, a.LockedNow) >= round }
	return p.count(p.env.Roster().Certifiers(), has) >= proof.Quorum
}

// credible reports whether a round may be taken on one holder's word.
//
// The node may know only a committee whose keys have since retired, and with those a liar can sign
// handovers and rounds of its own. But an honest peer knows the true handover, and its answer is at
// odds with the liar's. Neither then counts, until the node itself or three certifiers refute one.
func (p *poll) credible(shown wire.Latest) bool {
	for _, other := range p.shown {
		if atOdds(other, shown) && !p.refuted(other) {
			return false
		}
	}
	return !atOdds(shown, p.own)
}

// refuted reports whether shown is at odds with the node's own round, or with a handover that three certifiers have.
func (p *poll) refuted(shown wire.Latest) bool {
	against := map[proof.Header]int{}
	for _, peer := range p.env.Roster().Certifiers() {
		handovers := p.shown[peer.Name].Handovers
		for i, h := range handovers {
			if atOdds(shown, wire.Latest{Handovers: handovers[:i+1]}) {
				against[h.Header]++
				break
			}
		}
	}
	agreed := slices.ContainsFunc(slices.Collect(maps.Values(against)), func(count int) bool { return count >= someHonest })
	return agreed || atOdds(shown, p.own)
}

// newest is highest among the rounds that came with their subtree roots.
func (p *poll) newest() (holder string, newest wire.Latest) {
	return p.highestOf(func(round chain.Round) bool { return !round.Thin() })
}

// highest returns the newest credible round and who has it, or no holder if none is later than the
// node's own. It gives none until five certifiers have answered, so that an honest one knows every
// handover. Four are too few for that: all that are honest may have been cut off with this node.
func (p *poll) highest() (holder string, highest wire.Latest) {
	return p.highestOf(func(chain.Round) bool { return true })
}

func (p *poll) highestOf(counts func(chain.Round) bool) (holder string, highest wire.Latest) {
	highest = p.own
	if !p.heardFive {
		return "", highest
	}
	for _, name := range slices.Sorted(maps.Keys(p.shown)) {
		shown := p.shown[name]
		if shown.Round.Header.Round > highest.Round.Header.Round && counts(shown.Round) && inOffice(shown) && p.credible(shown) {
			holder, highest = name, shown
		}
	}
	return holder, highest
}
