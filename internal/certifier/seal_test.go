package certifier

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// plantTip gives certifier 0 a ballot file that says that it has voted for block.
// Its seal lacks only the certifier's key.
func (r *rig) plantTip(block chain.Block) {
	n, epoch := r.Node(subject), r.subject().voter.Epoch
	n.Kill()
	n.Disk = disk.NewMem()
	state := ballot.State{Promise: r.open.Ballot, Tip: ballot.Tip{Round: block.Header.Round, Hash: block.Header.Hash()}}
	forger := &Certifier{secret: loop.Env{Key: chaintest.Key("the network's operator")}.Signer().Secret(), voter: ballot.Voter{Epoch: epoch, State: state}}
	cell, _, err := disk.OpenCellOrReset(n.Disk, ballotFile, ballotCapacity, func(error) {})
	if err == nil {
		err = cell.Store(saved{State: state, Open: &r.open, Seal: forger.seal(), Sealer: n.Env.PublicKey()}.encode())
	}
	if err != nil {
		r.t.Fatal(err)
	}
	r.restart()
}

func TestAPlantedTipGetsNoVote(t *testing.T) {
	r := newRig(t, Config{})
	g, usurpers := r.Genesis, chaintest.NewKeys("usurpers").Committee()
	takeover := r.prepareOf(g.Child(g.Header.Time, g.Cut, g.Roots, 0, &usurpers))
	takeover.Proposal.Next = &usurpers
	r.plantTip(takeover.Proposal.Block)
	r.send(sequencer, takeover)
	wantNo[ballot.PrepareVote](r)

	roots := *g.Roots
	roots[0] = proof.Hash{1}
	forged := g.Child(g.Header.Time, g.Cut, &roots, 1, nil)
	child := r.prepareOf(forged.Child(g.Header.Time, g.Cut, &roots, 1, nil))
	child.Proposal.Parent = &forged
	r.plantTip(forged)
	r.send(sequencer, child)
	r.wantRefusal("does not stand on")
}

func TestAnUnsealedTipStillBarsASecondVote(t *testing.T) {
	r := newRig(t, Config{})
	r.plantTip(r.child(0))
	rival := r.child(0) // a little later
	r.prepare(rival)
	wantNo[ballot.PrepareVote](r)

	r.openBallot(2)
	r.prepare(rival)
	r.wantVote(rival)
}
