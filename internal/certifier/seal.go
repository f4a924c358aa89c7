package certifier

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// The tip is the one stored thing that a certifier acts on without proof: it votes
// for that header again, and for its children, because it once judged it. But its
// folder came from the network's operator, who could put a tip of any root or
// committee there. So a stored tip counts only under a seal that takes the
// certifier's key to make. The rest of the state can only make it refuse more.

// seal covers the voter's tip, and the ballot and committee that it was judged in.
func (c *Certifier) seal() (sum proof.Hash) {
	epoch, state := c.voter.Epoch, c.voter.State
	mac := hmac.New(sha256.New, c.env.Key.Seed())
	mac.Write([]byte("keelstone/tip1"))
	mac.Write(epoch.Committee.Append(epoch.StatusStatement(state.Promise, ballot.Rank{})))
	mac.Write(binary.BigEndian.AppendUint64(state.Tip.Hash[:], state.Tip.Round))
	mac.Sum(sum[:0])
	return sum
}

// checkSeal forgets which header an unsealed tip is, as one that an earlier release
// stored is too. Its round stays, so no round gets a second vote in that ballot.
// The certifier votes again from a later prepare certificate, or the next ballot.
func (c *Certifier) checkSeal(stored proof.Hash) {
	if want := c.seal(); !hmac.Equal(stored[:], want[:]) {
		c.voter.State.Tip.Hash = proof.Hash{}
	}
}
