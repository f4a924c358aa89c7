package attest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

func keyOf(name ...any) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, name...))
	return ed25519.NewKeyFromSeed(seed[:])
}

func public(key ed25519.PrivateKey) proof.PublicKey { return proof.PublicKey(key[32:]) }

func newPanel() Panel {
	p := Panel{Network: proof.Hash{7}, Epoch: 3}
	for seat := range p.Committee {
		p.Committee[seat] = public(keyOf("seat", seat))
	}
	return p
}

func termsFor(seat int, checker ed25519.PrivateKey, first, last uint8) wire.Licence {
	terms := wire.Licence{Seat: uint8(seat), Key: public(checker), Until: 100}
	terms.Subtrees.Add(first, last)
	return terms
}

func (p Panel) attestation(fact Fact, key ed25519.PrivateKey, licence *wire.Licence) *wire.Attestation {
	return &wire.Attestation{Signature: proof.Signature(ed25519.Sign(key, fact.Statement(p.Network, p.Epoch))), Licence: licence}
}

func TestACheckerCountsOnlyWithinItsSeatsLicence(t *testing.T) {
	p, seatKey, checker := newPanel(), keyOf("seat", 4), keyOf("checker")
	fact := Fact{Round: 100, First: 7, Last: 16, Added: 1}
	good := termsFor(4, checker, 7, 16)
	issued := func(edit func(*wire.Licence)) *wire.Licence {
		terms := good
		edit(&terms)
		return License(p.Network, p.Epoch, terms, seatKey)
	}
	// rewritten has the good terms under the signature of others.
	rewritten := func(l *wire.Licence) *wire.Licence {
		terms := good
		terms.Signature = l.Signature
		return &terms
	}
	expired := issued(func(l *wire.Licence) { l.Until = 99 })
	startsLate, endsEarly := termsFor(4, checker, 8, 16), termsFor(4, checker, 7, 15)
	narrow := issued(func(l *wire.Licence) { *l = startsLate })
	anothers := issued(func(l *wire.Licence) { l.Key = public(keyOf("other")) })
	for name, licence := range map[string]*wire.Licence{
		"good":                issued(func(*wire.Licence) {}),
		"none":                nil,
		"expired":             expired,
		"extended":            rewritten(expired),
		"starts late":         narrow,
		"ends early":          issued(func(l *wire.Licence) { *l = endsEarly }),
		"widened":             rewritten(narrow),
		"another checker's":   anothers,
		"key swapped":         rewritten(anothers),
		"names another seat":  issued(func(l *wire.Licence) { l.Seat = 5 }),
		"from another seat":   License(p.Network, p.Epoch, good, keyOf("seat", 5)),
		"signed by itself":    License(p.Network, p.Epoch, good, checker),
		"of another epoch":    License(p.Network, p.Epoch-1, good, seatKey),
		"for another network": License(proof.Hash{8}, p.Epoch, good, seatKey),
	} {
		tally := NewTally(p, fact)
		for seat := range 4 {
			if err := tally.Add(seat, p.attestation(fact, keyOf("seat", seat), nil)); err != nil {
				t.Fatal(err)
			}
		}
		fifth, e := p.attestation(fact, checker, licence), tally.Evidence()
		e.Votes = append(e.Votes, proof.Vote{Signer: 4, Signature: fifth.Signature})
		if licence != nil {
			e.Licences = []wire.Licence{*licence}
		}
		counted, verified := tally.Add(4, fifth), p.verify(fact, e)
		if want := name == "good"; want != (counted == nil) || want != (verified == nil) || want != (tally.Count() == 5) {
			t.Errorf("%s: a leader says %v, and a voter %v", name, counted, verified)
		}
	}
}

func TestFiveCheckersOfOneSeatAreOneAttestation(t *testing.T) {
	p, fact := newPanel(), Fact{Round: 1, Last: 255, Added: 1}
	tally, e := NewTally(p, fact), Evidence{}
	for i := range 5 {
		checker := keyOf("checker", i)
		m := p.attestation(fact, checker, License(p.Network, p.Epoch, termsFor(2, checker, 0, 255), keyOf("seat", 2)))
		if err := tally.Add(2, m); err != nil {
			t.Fatal(err)
		}
		e.Votes, e.Licences = append(e.Votes, proof.Vote{Signer: 2, Signature: m.Signature}), append(e.Licences, *m.Licence)
	}
	if tally.Count() != 1 || p.verify(fact, e) == nil {
		t.Errorf("a leader counts %d, and a voter says %v", tally.Count(), p.verify(fact, e))
	}
}

// busyRound changes every shard, on the word of six checkers for each of five seats.
func busyRound(t testing.TB, p Panel, shards int) (parent, child chain.Block, evidence []Evidence) {
	const checkers = 6
	parent = chain.Genesis(p.Network, 0, proof.EvenCut(shards), proof.EmptyRoots(), 0)
	child = parent.Child(1, parent.Cut, new(proof.Roots), uint64(shards), nil)
	child.Header.Epoch = p.Epoch
	for i, span := range parent.Cut {
		end := int(span.Last) + 1
		fact := Fact{1, span.Shard, span.First, span.Last, Digest(parent.Roots[span.First:end]), Digest(child.Roots[span.First:end]), 1, proof.Hash{}}
		tally := NewTally(p, fact)
		for seat := range proof.Quorum {
			checker := keyOf("checker", seat, i*checkers/shards)
			licence := License(p.Network, p.Epoch, termsFor(seat, checker, 0, 255), keyOf("seat", seat))
			if err := tally.Add(seat, p.attestation(fact, checker, licence)); err != nil {
				t.Fatal(err)
			}
		}
		evidence = append(evidence, tally.Evidence())
	}
	return parent, child, evidence
}

func TestOneBadSignatureAnywhereFailsARoundOfManyShards(t *testing.T) {
	p := newPanel()
	parent, child, evidence := busyRound(t, p, 256) // more signatures than one batch takes
	if err := CheckChild(p.Committee, parent, child, evidence); err != nil {
		t.Fatal(err)
	}
	for _, shard := range []int{0, 100, 255} {
		for _, spoiled := range []*proof.Signature{&evidence[shard].Votes[4].Signature, &evidence[shard].Licences[4].Signature} {
			spoiled[40] ^= 1
			if CheckChild(p.Committee, parent, child, evidence) == nil {
				t.Errorf("a bad signature of shard %d passed", shard)
			}
			spoiled[40] ^= 1
		}
	}
}

// BenchmarkRoundOf48Shards is a voter's work on a round's evidence, beside checking each attestation singly.
func BenchmarkRoundOf48Shards(b *testing.B) {
	p := newPanel()
	parent, child, evidence := busyRound(b, p, 48)
	b.Run("batch", func(b *testing.B) {
		for b.Loop() {
			if err := CheckChild(p.Committee, parent, child, evidence); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("singly", func(b *testing.B) {
		licence := &evidence[0].Licences[0]
		statement := LicenceStatement(p.Network, p.Epoch, licence)
		for b.Loop() {
			for range 2 * proof.Quorum * len(evidence) {
				p.Committee[0].Verify(statement, licence.Signature)
			}
		}
	})
}

// verify checks one fact's evidence, as a voter or a sequencer does within a larger batch.
func (p Panel) verify(fact Fact, e Evidence) error {
	b := batch{Panel: p}
	if err := b.addQuorum(fact, e); err != nil {
		return err
	}
	return b.verify()
}
