package certifier

import (
	"crypto"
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
// certifier's key to make, by way of its signing.Secret. The rest of the state can only make it refuse more.

// seal covers the voter's tip, and the ballot and committee that it was judged in.
func (c *Certifier) seal() proof.Hash { return sealOf(c.secret[:], c.voter.Epoch, c.voter.State) }

func sealOf(secret []byte, epoch ballot.Epoch, state ballot.State) (sum proof.Hash) {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("keelstone/tip1"))
	mac.Write(epoch.Committee.Append(epoch.In(state.Generation).StatusStatement(state.Promise, ballot.Rank{})))
	mac.Write(binary.BigEndian.AppendUint64(state.Tip.Hash[:], state.Tip.Round))
	mac.Sum(sum[:0])
	return sum
}

// checkSeal forgets which header an unsealed tip is, as one that an early release
// stored is too. Its round stays, so no round gets a second vote in that ballot.
// The certifier votes again from a later prepare certificate, or the next ballot.
func (c *Certifier) checkSeal(stored saved) {
	want := c.seal()
	if stored.Sealer == (proof.PublicKey{}) && c.env.Key != nil {
		want = sealOf(c.env.Key.Seed(), c.voter.Epoch, c.voter.State)
	}
	if !hmac.Equal(stored.Seal[:], want[:]) {
		c.voter.State.Tip.Hash = proof.Hash{}
	}
}

// SealedByAnother reports whether a certifier's files are seen to have been written under another key. It calls no agent.
// Those with no seal, and those that cannot be read whole, are not.
func SealedByAnother(files disk.FS, network *proof.Network, key crypto.Signer) bool {
	ignore := func(string, error) {}
	judge := trust.Offline(network)
	var state saved
	if judge.Load(disk.InspectFile(files, handoversFile, ignore)) != nil || state.decode(disk.InspectCell(files, ballotFile, ignore)) != nil {
		return false
	}
	if state.Sealer != (proof.PublicKey{}) {
		return !ed25519.PublicKey(state.Sealer[:]).Equal(key.Public())
	}
	epoch := ballot.CurrentEpoch(network, judge.Handovers())
	inMemory, ok := key.(ed25519.PrivateKey)
	return ok && state.Epoch == epoch.Number && !state.Seal.IsZero() && state.Seal != sealOf(inMemory.Seed(), epoch, state.State)
}
