package promises

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	seats      = 7
	quorum     = 5
	headerSize = 221
)

type header struct {
	Network       Hash   `json:"network"`
	Epoch         uint32 `json:"epoch"`
	Round         uint64 `json:"round"`
	Time          int64  `json:"time_ms"`
	Previous      Hash   `json:"previous"`
	Root          Hash   `json:"root"`
	Leaves        uint64 `json:"leaves"`
	History       Hash   `json:"history"`
	Cut           Hash   `json:"cut"`
	NextCommittee Hash   `json:"next_committee"`
}

func (h *header) bytes() []byte {
	be := binary.BigEndian
	return slices.Concat([]byte{1}, h.Network[:], be.AppendUint32(nil, h.Epoch), be.AppendUint64(nil, h.Round),
		be.AppendUint64(nil, uint64(h.Time)), h.Previous[:], h.Root[:], be.AppendUint64(nil, h.Leaves),
		h.History[:], h.Cut[:], h.NextCommittee[:])
}

func (h *header) hash() Hash { return hash(headerTag, h.bytes()) }

func (c *cursor) header() header {
	if c.byte() != 1 {
		c.short = true
	}
	return header{
		c.hash(), binary.BigEndian.Uint32(c.bytes(4)), c.uint64(), int64(c.uint64()),
		c.hash(), c.hash(), c.uint64(), c.hash(), c.hash(), c.hash(),
	}
}

const voteSize = 1 + 64

type checkpoint struct {
	header
	ballot [16]byte
	votes  []byte
}

func (c *cursor) checkpoint() checkpoint {
	return checkpoint{c.header(), [16]byte(c.bytes(16)), c.bytes(voteSize * c.byte())}
}

func parseCheckpoint(b []byte) (checkpoint, error) {
	c := cursor{rest: b}
	p := c.checkpoint()
	return p, c.end()
}

func (p *checkpoint) message() []byte {
	h := p.hash()
	return slices.Concat([]byte("keelstone/commit1"), p.Network[:], binary.BigEndian.AppendUint32(nil, p.Epoch), p.ballot[:], h[:])
}

// Network is what the checker needs of network.json.
type Network struct {
	ID        Hash     `json:"id"`
	Genesis   header   `json:"genesis"`
	Committee []Hash   `json:"committee"`
	Gateways  []string `json:"gateways"`
	CA        string   `json:"ca"`

	RoundLength duration `json:"round_length"`
}

type duration time.Duration

func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = duration(parsed)
	return err
}

// LoadNetwork reads network.json.
func LoadNetwork(path string) (*Network, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	n := new(Network)
	if err := json.Unmarshal(data, n); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := checkCommittee(n.Committee); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return n, nil
}

func checkCommittee(keys []Hash) error {
	if len(keys) != seats {
		return errors.New("it does not list seven certifiers")
	}
	for seat, key := range keys {
		if key == (Hash{}) || slices.Contains(keys[:seat], key) {
			return fmt.Errorf("the key of seat %d is repeated or empty", seat)
		}
	}
	return nil
}

// epochs verifies checkpoints. Epoch e has committees[e] and, once it is over, ends[e].
type epochs struct {
	network    *Network
	committees [][]Hash
	ends       []header
}

func newEpochs(n *Network) *epochs { return &epochs{network: n, committees: [][]Hash{n.Committee}} }

// verify checks a checkpoint's votes, even if their keys have retired. That is
// enough for the checker, which ties every round to the newest.
func (e *epochs) verify(p checkpoint) error {
	epoch := int(p.Epoch)
	switch {
	case p.Network != e.network.ID:
		return errors.New("it is of another network")
	case p.Round == 0 && p.header == e.network.Genesis && p.ballot == [16]byte{} && len(p.votes) == 0:
		return nil
	case p.Round == 0:
		return errors.New("it is not the genesis")
	case epoch >= len(e.committees):
		return fmt.Errorf("no handover leads to its epoch, %d", epoch)
	case epoch > 0 && p.Round <= e.ends[epoch-1].Round:
		return errors.New("it is from before its epoch began")
	case epoch < len(e.ends) && p.header != e.ends[epoch] && (p.Round >= e.ends[epoch].Round || p.NextCommittee != Hash{}):
		return errors.New("it contradicts the end of its epoch")
	case len(p.votes) < quorum*voteSize:
		return fmt.Errorf("it has %d votes", len(p.votes)/voteSize)
	}
	message, last := p.message(), -1
	for vote := range slices.Chunk(p.votes, voteSize) {
		seat := int(vote[0])
		if seat <= last || seat >= seats || !signed(e.committees[epoch][seat], message, vote[1:]) {
			return fmt.Errorf("the vote of seat %d is not valid", seat)
		}
		last = seat
	}
	return nil
}

// learn takes a handover. They must come oldest first, and may be repeated.
func (e *epochs) learn(handover []byte) error {
	c := cursor{rest: handover}
	p, packed := c.checkpoint(), c.bytes(32*seats)
	if err := errors.Join(c.end(), e.verify(p)); err != nil {
		return err
	}
	var keys []Hash
	for key := range slices.Chunk(packed, 32) {
		keys = append(keys, Hash(key))
	}
	if err := checkCommittee(keys); err != nil {
		return err
	}
	if hash(committeeTag, packed) != p.NextCommittee {
		return errors.New("its keys are not the certified ones")
	}
	if int(p.Epoch) == len(e.ends) {
		e.committees, e.ends = append(e.committees, keys), append(e.ends, p.header)
	}
	return nil
}
