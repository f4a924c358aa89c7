package attest

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/proof"
)

// Panel is the seats that attest in one epoch.
type Panel struct {
	Network   proof.Hash
	Epoch     uint32
	Committee proof.Committee
}

// batch gathers the signatures that attestations rest on, to check them at once.
// A round of many shards has hundreds, and repeats each licence for every shard of its checker.
type batch struct {
	Panel
	signed   []sigcheck.Signed
	origins  []origin // of each signature
	licences map[wire.Licence]bool
}

type origin struct {
	shard uint16
	seat  uint8
}

func (o origin) invalid() error {
	return fmt.Errorf("shard %d, seat %d: the attestation or its licence does not verify", o.shard, o.seat)
}

// addQuorum checks all of the evidence but its signatures. Seats must strictly
// increase, and one bad vote fails the whole, spare or not.
func (b *batch) addQuorum(fact Fact, e Evidence) error {
	if len(e.Votes) < proof.Quorum {
		return fmt.Errorf("shard %d has %d attestations", fact.Shard, len(e.Votes))
	}
	licensed := 0
	for i, vote := range e.Votes {
		if i > 0 && vote.Signer <= e.Votes[i-1].Signer {
			return fmt.Errorf("shard %d has seat %d twice, or out of order", fact.Shard, vote.Signer)
		}
		licence := e.licenceOf(vote.Signer)
		if err := b.add(fact, vote, licence); err != nil {
			return fmt.Errorf("shard %d, seat %d: %w", fact.Shard, vote.Signer, err)
		}
		if licence != nil {
			licensed++
		}
	}
	if licensed != len(e.Licences) { // padding could make the round's Prepare too large to send
		return fmt.Errorf("shard %d has licences that no attestation uses", fact.Shard)
	}
	return nil
}

// add takes one attestation. licence is nil if the seat's own key made it.
func (b *batch) add(fact Fact, vote proof.Vote, licence *wire.Licence) error {
	if vote.Signer >= proof.CommitteeSize {
		return errors.New("there is no such seat")
	}
	from, key := origin{fact.Shard, vote.Signer}, b.Committee[vote.Signer]
	if licence != nil {
		if licence.Seat != vote.Signer || !licence.Covers(fact.Round, fact.First, fact.Last) {
			return errors.New("its checker's licence is for another seat or range, or has run out")
		}
		b.addLicence(from, licence)
		key = licence.Key
	}
	b.expect(from, key, fact.Statement(b.Network, b.Epoch), vote.Signature)
	return nil
}

func (b *batch) addLicence(from origin, l *wire.Licence) {
	if b.licences[*l] {
		return
	}
	if b.licences == nil {
		b.licences = map[wire.Licence]bool{}
	}
	b.licences[*l] = true
	b.expect(from, b.Committee[from.seat], LicenceStatement(b.Network, b.Epoch, l), l.Signature)
}

func (b *batch) expect(from origin, key proof.PublicKey, message []byte, signature proof.Signature) {
	b.signed = append(b.signed, sigcheck.Signed{Key: key, Message: message, Signature: signature})
	b.origins = append(b.origins, from)
}

func (b *batch) verify() error {
	if bad := firstInvalid(b.signed); bad >= 0 {
		return b.origins[bad].invalid()
	}
	return nil
}

// firstInvalid returns the index of the first signature that does not verify, or -1.
func firstInvalid(signed []sigcheck.Signed) int {
	for start := 0; start < len(signed); start += sigcheck.Batch {
		valid := sigcheck.Messages(signed[start:min(start+sigcheck.Batch, len(signed))])
		if bad := slices.Index(valid, false); bad >= 0 {
			return start + bad
		}
	}
	return -1
}
