package datagram

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/rand"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

func sealed(t testing.TB) (request []byte, key AnswerKey, opener *Opener) {
	private, _ := ecdh.X25519().GenerateKey(rand.Reader)
	opener = NewOpener(proof.Hash{1}, private)
	request, key, err := SealRequest(Seal, proof.Hash{1}, opener.Public, ID{2}, Contents{Stamp: 3, Token: "token", Asked: &pb.StreamRequest{MinRound: 4}})
	if err != nil {
		t.Fatal(err)
	}
	return request, key, opener
}

// FuzzDatagram checks that whatever parses is written back the same, and that nothing but the original opens.
func FuzzDatagram(f *testing.F) {
	request, key, opener := sealed(f)
	sealer := key
	answer := sealer.Seal(nil, Part{0, 1, []byte("answer")})
	for _, seed := range [][]byte{request, answer, NewHello(ID{}), Message{Kind: Retry}.Append(nil)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, ok := Parse(b)
		if !ok {
			return
		}
		if !bytes.Equal(m.Append(nil), b) {
			t.Fatal("it is written back otherwise")
		}
		switch m.Kind {
		case Request:
			original, _ := Parse(request)
			same := m.ID == original.ID && bytes.Equal(m.Body[len(KeyID{}):], original.Body[len(KeyID{}):])
			if opened := opener.Open([]Message{m})[0]; (opened.Err == nil) != same || same && opened.Key != key {
				t.Fatalf("the original: %v; opening: %v", same, opened.Err)
			}
		case Answer:
			if _, err := key.Open(m); (err == nil) != bytes.Equal(b, answer) {
				t.Fatal("opening:", err)
			}
		default:
		}
	})
}

// FuzzPlaintexts gives the same bytes to each parser of what a sender with a good key may choose.
func FuzzPlaintexts(f *testing.F) {
	contents, _ := Contents{Stamp: 1, Token: "token", Asked: &pb.StreamRequest{Spend: make([]byte, proof.SpendSize)}}.Encode()
	f.Add(contents)
	f.Add(Notice{time.Second, &pb.Acceptance{Deadline: 9}}.Part().Piece)
	f.Add(Part{1, 2, []byte{3}}.Append(nil))
	f.Add(Announcement{Signature: []byte{1}, Chain: [][]byte{{0x30, 0}}}.Encode())
	f.Add(AppendFinal(nil, &pb.StreamAnswer{}, &proof.Checkpoint{Certificate: proof.Certificate{Votes: make([]proof.Vote, 1)}}, proof.Hash{}))
	fresh := &pb.StreamAnswer{Outcome: pb.Outcome_OUTCOME_CERTIFIED, Acceptance: &pb.Acceptance{Deadline: 1}, Proof: make([]byte, proof.LeafSize+1)}
	f.Add(AppendFinal(nil, fresh, &proof.Checkpoint{}, proof.Hash{}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if a, err := ParseFinal(b, proof.Hash{}, proof.Hash{}, proof.Hash{}); err == nil && len(a.Checkpoint) > 0 {
			if _, err := proof.ParseCheckpoint(a.Checkpoint); err != nil {
				t.Fatal("a short checkpoint became a malformed one:", err)
			}
		}
		if c, err := ParseContents(b); err == nil && len(c.Token)+len(c.Asked.Spend) > len(b) {
			t.Fatal("the contents are larger than their bytes")
		}
		if n, err := ParseNotice(b); err == nil && n.Expect < 0 {
			t.Fatal("a notice expects the past")
		}
		if p, err := ParsePart(b); err == nil {
			if whole := new(Pieces).Add(p); (whole != nil) != (p.Count == 1) || !bytes.Equal(p.Append(nil), b) {
				t.Fatalf("part %d of %d made %x", p.Index, p.Count, whole)
			}
		}
		if a, err := ParseAnnouncement(b); err == nil && !bytes.Equal(a.Encode(), b) {
			t.Fatal("an announcement is written back otherwise")
		}
		if _, err := new(Trust).Verify(b, "", time.Unix(0, 0)); err == nil {
			t.Fatal("a made-up announcement verifies")
		}
	})
}

func TestNoTwoAnswersShareANonce(t *testing.T) {
	_, key, _ := sealed(t)
	block, _ := aes.NewCipher(key.Secret[:])
	aead, _ := cipher.NewGCM(block)
	nonces := map[string]bool{}
	for range 1000 {
		b := key.Seal(nil, Part{0, 1, []byte("answer")})
		if got, err := aead.Open(nil, b[:12], b[12:], nil); err != nil || string(got) != "\x00\x01answer" || nonces[string(b[:12])] {
			t.Fatalf("answer %d opens as %q, %v", len(nonces), got, err)
		}
		nonces[string(b[:12])] = true
	}
}

func TestPartsFitAndJoinInAnyOrder(t *testing.T) {
	_, key, _ := sealed(t)
	for _, size := range []int{2, maxPiece, 2 * maxPiece, 2*maxPiece + 1, MaxParts * maxPiece} {
		whole := make([]byte, size)
		_, _ = rand.Read(whole)
		parts, pieces := Split(nil, whole, 0), new(Pieces)
		for i := len(parts) - 1; i >= 0; i-- {
			b := key.Seal(nil, parts[i])
			m, ok := Parse(b)
			part, err := key.Open(m)
			if !ok || err != nil || len(b) != part.AnswerSize() || len(b) > MaxSize {
				t.Fatalf("part %d of %d bytes is %d long: %v", i, size, len(b), err)
			}
			pieces.Add(part)
			if got := pieces.Add(part); (got != nil) != (i == 0) || i == 0 && !bytes.Equal(got, whole) {
				t.Fatalf("%d bytes came back as %d after part %d", size, len(got), i)
			}
		}
	}
	if Split(nil, make([]byte, MaxParts*maxPiece+1), MaxWholeSize) != nil {
		t.Fatal("too much was split")
	}
}

func BenchmarkOpen(b *testing.B) {
	request, _, opener := sealed(b)
	m, _ := Parse(request)
	b.ReportAllocs()
	for range b.N/8 + 1 {
		opener.Open([]Message{m, m, m, m, m, m, m, m})
	}
}

func BenchmarkSealAnswer(b *testing.B) {
	_, key, _ := sealed(b)
	part, room := Part{0, 2, make([]byte, 800)}, make([]byte, 0, MaxSize)
	b.ReportAllocs()
	for b.Loop() {
		key.Seal(room, part)
	}
}
