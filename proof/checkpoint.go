package proof

import "encoding/binary"

// Bounds on the binary forms.
const (
	MaxCheckpointSize = HeaderSize + 16 + 1 + CommitteeSize*(1+len(Signature{}))
	MaxHandoverSize   = MaxCheckpointSize + CommitteeSize*len(PublicKey{})
)

// Checkpoint is a header with its certificate. Round 0 has an empty
// certificate and is checked against Network.Genesis.
type Checkpoint struct {
	Header      `json:"header"`
	Certificate `json:"certificate"`
}

// Append appends the binary form.
func (c Checkpoint) Append(dst []byte) []byte {
	dst = c.Header.Append(dst)
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, c.Term), c.Attempt)
	dst = append(dst, byte(len(c.Votes)))
	for _, vote := range c.Votes {
		dst = append(append(dst, vote.Signer), vote.Signature[:]...)
	}
	return dst
}

// SignedBy checks the certificate against one committee. Clients use a
// Verifier, which also checks the network and picks the epoch's committee.
func (c Checkpoint) SignedBy(committee Committee) error {
	return committee.VerifyVotes(c.commitMessage(), c.Votes)
}

func (c Checkpoint) commitMessage() []byte {
	return CommitMessage(c.Network, c.Epoch, c.Ballot, c.Hash())
}

// ParseCheckpoint reads the binary form. It verifies nothing.
func ParseCheckpoint(b []byte) (Checkpoint, error) {
	r := reader{rest: b}
	c, err := r.checkpoint()
	if err != nil {
		return Checkpoint{}, err
	}
	return c, r.finish("checkpoint")
}

func (r *reader) checkpoint() (Checkpoint, error) {
	if err := checkVersion("header", r.rest); err != nil {
		return Checkpoint{}, err
	}
	c := Checkpoint{Header: r.header(), Certificate: Certificate{Ballot: Ballot{r.uint64(), r.uint64()}}}
	count := r.byte()
	if count > CommitteeSize {
		return Checkpoint{}, invalid("certificate: %d votes from %d certifiers", count, CommitteeSize)
	}
	for range count {
		c.Votes = append(c.Votes, Vote{r.byte(), Signature(r.take(len(Signature{})))})
	}
	return c, nil
}

// Handover is an epoch's last round, with the committee that its header names.
type Handover struct {
	Checkpoint `json:"checkpoint"`
	Next       Committee `json:"next"`
}

// Append appends the binary form.
func (h Handover) Append(dst []byte) []byte { return h.Next.Append(h.Checkpoint.Append(dst)) }

// ParseHandover reads the binary form. It verifies nothing.
func ParseHandover(b []byte) (Handover, error) {
	r := reader{rest: b}
	h, err := r.handover()
	if err != nil {
		return Handover{}, err
	}
	return h, r.finish("handover")
}

func (r *reader) handover() (Handover, error) {
	c, err := r.checkpoint()
	if err != nil {
		return Handover{}, err
	}
	h := Handover{Checkpoint: c}
	for i := range h.Next {
		h.Next[i] = PublicKey(r.hash())
	}
	return h, nil
}
