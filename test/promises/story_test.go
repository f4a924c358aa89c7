package promises

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math/bits"
	"slices"
	"time"
)

const (
	lastRound = 20
	startMs   = 1_800_000_000_000 // round r closes r seconds after this
)

// story is a made-up network and what one client saw of it. Its committee
// signs whatever the story says, so it can be doctored at any level. It is the
// read-back's Source too.
type story struct {
	options  Options
	requests map[string]*exchange
	leaves   []leaf
	// These doctor a round before it is signed, and what the read-back is given.
	editTree   func(round uint64, leaves []leaf) []leaf
	editHeader func(*header)
	editServed func(method string, b []byte) []byte
	extraLines []object

	network *Network
	headers []header
}

type object = map[string]any

// exchange is one request. Times are in seconds from the genesis.
type exchange struct {
	spend                 spend // nil for a lookup
	retry                 bool  // or else it is recorded as fresh
	id                    Hash
	sent, ended           float64
	late                  float64 // how much later than usual it is accepted
	shard                 uint16
	term, index, deadline uint64
	outcome               string
	asOf, minRound        uint64
	says                  object // overrides in the result
}

var networkID = Hash{0xaa}

func testKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
}

func signSpend(source, payload byte) spend {
	key := testKey(100)
	s := spend{0: 1, 1: 1, 34: source, 66: payload, firstSize - 1: 0}
	copy(s[2:], key[32:])
	id := s.stateID()
	copy(s[98:], ed25519.Sign(key, slices.Concat([]byte("keelstone/spend1"), networkID[:], id[:], s[66:98])))
	return s
}

// until signs a spend again, with a last round.
func (s spend) until(last uint64) spend {
	s = binary.BigEndian.AppendUint64(slices.Concat([]byte{2}, s[1:firstSize]), last)
	id := s.stateID()
	copy(s[98:], ed25519.Sign(testKey(100), slices.Concat([]byte("keelstone/spend2"), networkID[:], id[:], s[66:98], s[firstSize:])))
	return s
}

func honestStory() *story {
	forged := signSpend(8, 1)
	forged[100] ^= 1
	first := signSpend(1, 1)
	s := &story{options: Options{Complete: true}, requests: map[string]*exchange{
		"first":                      {spend: first, sent: 1.2, ended: 2.1, term: 1, index: 1, deadline: 11, outcome: certified, asOf: 2},
		"mate":                       {spend: signSpend(2, 1).until(11), sent: 1.2, ended: 2.1, term: 1, index: 1, deadline: 11, outcome: certified, asOf: 2},
		"rival":                      {spend: signSpend(1, 2), sent: 1.3, ended: 2.1, outcome: conflict, asOf: 2},
		"retry":                      {spend: first, sent: 5.5, ended: 5.6, outcome: certified, asOf: 5},
		"timed out":                  {spend: signSpend(3, 1), sent: 2.2, ended: 2.5, term: 1, index: 2, deadline: 12, outcome: unknown},
		"last":                       {spend: signSpend(4, 1), sent: 4.2, ended: 5.1, term: 2, index: 4, deadline: 14, outcome: certified, asOf: 5},
		"expired":                    {spend: signSpend(5, 1), sent: 4.2, ended: 14.1, shard: 1, term: 1, index: 1, deadline: 14, outcome: expired, asOf: 14},
		"refused":                    {spend: signSpend(6, 1), sent: 6.2, ended: 6.3, outcome: refused, says: object{"refusal": "overloaded"}},
		"too late":                   {spend: first.until(1), sent: 1.1, ended: 1.2, outcome: refused, says: object{"refusal": "too late"}},
		"bound by another signature": {spend: first.until(1), sent: 5.5, ended: 5.6, outcome: certified, asOf: 5},
		"dead":                       {spend: signSpend(9, 1).until(4), sent: 6.2, ended: 6.3, outcome: expired, asOf: 6},
		"forged":                     {spend: forged, sent: 6.2, ended: 6.3, outcome: refused, says: object{"refusal": "invalid"}},
		"before":                     {id: first.stateID(), sent: 1.1, ended: 1.2, outcome: unspent, asOf: 1, minRound: 1},
		"after":                      {id: first.stateID(), sent: 7.1, ended: 7.2, outcome: spent, asOf: 7},
	}}
	s.down(1, 4.3, 13.9)
	for name, round := range map[string]uint64{"first": 2, "mate": 2, "timed out": 3, "last": 5} {
		s.bind(name, round)
	}
	return s
}

// bind moves a request's spend to a round of the tree. Round 0 takes it out.
func (s *story) bind(name string, round uint64) {
	spend := s.requests[name].spend
	s.leaves = slices.DeleteFunc(s.leaves, func(l leaf) bool { return l.id == spend.stateID() })
	if round != 0 {
		s.leaves = append(s.leaves, leaf{spend.stateID(), spend.payload(), round})
	}
}

func (s *story) pause(from, to float64) {
	s.options.Pauses = append(s.options.Pauses, window(from, to))
}

// down makes this the only outage.
func (s *story) down(shard uint16, from, to float64) {
	s.options.Outages = []Outage{{shard, window(from, to)}}
}

func window(from, to float64) Window {
	return Window{time.UnixMilli(startMs + int64(from*1000)), time.UnixMilli(startMs + int64(to*1000))}
}

func (s *story) tree(round uint64) []leaf {
	leaves := slices.DeleteFunc(slices.Clone(s.leaves), func(l leaf) bool { return l.round > round })
	if s.editTree != nil {
		leaves = s.editTree(round, leaves)
	}
	slices.SortFunc(leaves, byID)
	return leaves
}

func (s *story) certify() {
	var f frontier
	var previous Hash
	for round := range uint64(lastRound + 1) {
		leaves := s.tree(round)
		h := header{
			Network: networkID, Round: round, Time: startMs + 1000*int64(round), Previous: previous,
			Root: treeHash(leaves, 0), Leaves: uint64(len(leaves)), History: foldHistory(f),
		}
		if s.editHeader != nil {
			s.editHeader(&h)
		}
		s.headers, f, previous = append(s.headers, h), f.with(&h), h.hash()
	}
	s.network = &Network{ID: networkID, Genesis: s.headers[0], RoundLength: duration(time.Second)}
	for seat := range byte(seats) {
		s.network.Committee = append(s.network.Committee, Hash(testKey(seat)[32:]))
	}
}

func signHeader(h header, votes byte) []byte {
	if h.Round == 0 {
		votes = 0
	}
	b := append(append(h.bytes(), make([]byte, 16)...), votes)
	for seat := range votes {
		b = append(append(b, seat), ed25519.Sign(testKey(seat), (&checkpoint{header: h}).message())...)
	}
	return b
}

// prove makes a proof in a tree so small that every bucket is at depth 8.
func prove(leaves []leaf, id Hash) (proof []byte, found *leaf) {
	proof = []byte{1, nodeDepth}
	for depth := range nodeDepth {
		own, other := halves(leaves, depth)
		if bit(id, depth) == 1 {
			own, other = other, own
		}
		sibling := treeHash(other, depth+1)
		leaves, proof = own, append(proof, sibling[:]...)
	}
	leaves = slices.SortedFunc(slices.Values(leaves), bucketOrder)
	start := slices.IndexFunc(leaves, func(l leaf) bool { return l.id == id })
	if start < 0 {
		start = len(leaves)
	}
	tags, _ := bucketParts(leaves)
	proof = append(append(proof, byte(len(leaves))), tags...)
	if _, chain := bucketParts(leaves[:start]); start > 0 {
		proof = append(proof, chain[:]...)
	}
	for _, l := range leaves[start:] {
		if h := l.hash(); l.id == id {
			proof, found = binary.BigEndian.AppendUint64(slices.Concat(proof, l.id[:], l.payload[:]), l.round), &l
		} else {
			proof = append(proof, h[:]...)
		}
	}
	return proof, found
}

func checkpointLine(checkpoint []byte) object {
	return object{"event": "checkpoint", "checkpoint": hex.EncodeToString(checkpoint)}
}

// history writes the named requests as one history.
func (s *story) history(names []string, proofs bool) []byte {
	lines := []object{{"event": "start", "version": 1, "network": networkID.String(), "unix_us": startMs * 1000}}
	for i, name := range names {
		for _, line := range s.lines(s.requests[name], proofs) {
			line["id"] = i
			lines = append(lines, line)
		}
	}
	var b bytes.Buffer
	for _, line := range append(lines, s.extraLines...) {
		_ = json.NewEncoder(&b).Encode(line) // they hold only text and numbers
	}
	return b.Bytes()
}

func (s *story) lines(x *exchange, proofs bool) []object {
	send := object{"event": "send", "t_us": int64(x.sent * 1e6), "kind": "lookup", "min_round": x.minRound}
	if x.spend != nil {
		x.id, send["kind"], send["spend"] = x.spend.stateID(), "fresh", hex.EncodeToString(x.spend)
		if x.retry {
			send["kind"] = "retry"
		}
	}
	send["state_id"] = x.id.String()
	lines := []object{send}
	if x.deadline != 0 {
		lines = append(lines, object{
			"event": "accepted", "t_us": int64((x.sent+x.late)*1e6) + 10_000, "shard": x.shard, "term": x.term, "index": x.index, "deadline": x.deadline,
		})
	}
	result := object{"event": "result", "t_us": int64(x.ended * 1e6), "outcome": x.outcome}
	if x.asOf != 0 {
		lines, result["as_of_round"] = append(lines, checkpointLine(signHeader(s.headers[x.asOf], quorum))), x.asOf
		proof, found := prove(s.tree(x.asOf), x.id)
		if found != nil {
			result["payload"], result["round"] = found.payload.String(), found.round
		}
		if proofs {
			result["proof"] = hex.EncodeToString(proof)
		}
	}
	for key, value := range x.says {
		result[key] = value
	}
	return append(lines, result)
}

func (s *story) serve(method string, b []byte) []byte {
	if s.editServed != nil {
		return s.editServed(method, b)
	}
	return b
}

func (s *story) Latest(ctx context.Context) ([]byte, error)  { return s.Round(ctx, lastRound) }
func (s *story) Handovers(context.Context) ([][]byte, error) { return nil, nil }

func (s *story) Round(_ context.Context, round uint64) ([]byte, error) {
	return s.serve("Round", signHeader(s.headers[round], quorum)), nil
}

func (s *story) Lookup(_ context.Context, ids []Hash, _ uint64) (answers []Answer, _ error) {
	for _, id := range ids {
		proof, _ := prove(s.tree(lastRound), id)
		answers = append(answers, Answer{s.serve("Lookup", proof), signHeader(s.headers[lastRound], quorum)})
	}
	return answers, nil
}

func (s *story) Consistency(_ context.Context, from, to uint64) ([]byte, error) {
	var path []byte
	if from != to {
		path = auditPath(s.headers[:to], int(from))
	}
	return s.serve("Consistency", slices.Concat(s.headers[from].bytes(), signHeader(s.headers[to], quorum), []byte{byte(len(path) / 32)}, path)), nil
}

// auditPath and historyRoot are the recursive definitions of RFC 6962.
func auditPath(headers []header, entry int) []byte {
	if len(headers) == 1 {
		return nil
	}
	k := 1 << (bits.Len(uint(len(headers)-1)) - 1)
	own, other := headers[:k], headers[k:]
	if entry >= k {
		own, other, entry = other, own, entry-k
	}
	sibling := historyRoot(other)
	return append(auditPath(own, entry), sibling[:]...)
}

func historyRoot(headers []header) Hash {
	if len(headers) == 1 {
		return historyLeaf(&headers[0])
	}
	k := 1 << (bits.Len(uint(len(headers)-1)) - 1)
	return historyNode(historyRoot(headers[:k]), historyRoot(headers[k:]))
}
