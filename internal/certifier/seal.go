package certifier

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The tip is the one stored thing that a certifier acts on without proof: it votes
// for that header again, and for its children, because it once judged it. But its
// folder came from the network's operator, who could put a tip of any root or
// committee there. So a stored tip counts only under a seal that takes the
// certifier's key to make. The rest of the state can only make it refuse more.

// seal covers the voter's tip, and the ballot and committee that it was judged in.
func (c *Certifier) seal() proof.Hash { return sealOf(c.env.Key, c.voter.Epoch, c.voter.State) }

func sealOf(key ed25519.PrivateKey, epoch ballot.Epoch, state ballot.State) (sum proof.Hash) {
	mac := hmac.New(sha256.New, key.Seed())
	mac.Write([]byte("keelstone/tip1"))
	mac.Write(epoch.Committee.Append(epoch.In(state.Generation).StatusStatement(state.Promise, ballot.Rank{})))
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

// SealedByAnother reports whether a certifier's files are seen to have been written under another key.
// Those with no seal, and those that cannot be read whole, are not.
func SealedByAnother(files disk.FS, network *proof.Network, key ed25519.PrivateKey) bool {
	ignore := func(string, error) {}
	judge := trust.Offline(network)
	var state saved
	if judge.Load(disk.InspectFile(files, handoversFile, ignore)) != nil || state.decode(disk.InspectCell(files, ballotFile, ignore)) != nil {
		return false
	}
	epoch := ballot.CurrentEpoch(network, judge.Handovers())
	return state.Epoch == epoch.Number && !state.Seal.IsZero() && state.Seal != sealOf(key, epoch, state.State)
}
