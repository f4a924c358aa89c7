package vectors

import (
	"bytes"
	"crypto"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"os"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

// datagramFile is datagram.json, which docs/reference/datagram.md describes. Its keys and
// nonces are random, so unlike the other files it is only read, not compared.
type datagramFile struct {
	CA            string             `json:"ca"`
	Announcements []announcementCase `json:"announcements"`
	Request       requestCase        `json:"request"`
	Answers       []answerCase       `json:"answers"`
	Finals        []finalCase        `json:"finals"`
}

type announcementCase struct {
	verdict
	Host         string         `json:"host"`
	Now          int64          `json:"now_ms"`
	Announcement proof.HexBytes `json:"announcement"`
	Key          proof.HexBytes `json:"key,omitzero"`
	Time         int64          `json:"time_ms,omitzero"`
	Message      proof.HexBytes `json:"message,omitzero"`
}

type requestCase struct {
	GatewayPrivate proof.HexBytes `json:"gateway_private_key"`
	GatewayPublic  proof.HexBytes `json:"gateway_public_key"`
	OneTimePrivate proof.HexBytes `json:"one_time_private_key"`
	Stamp          int64          `json:"stamp_ms"`
	Token          string         `json:"token"`
	Spend          proof.HexBytes `json:"spend"`
	Plaintext      proof.HexBytes `json:"plaintext"`
	Datagram       proof.HexBytes `json:"datagram"`
	Secret         proof.HexBytes `json:"secret"`
}

type answerCase struct {
	verdict
	Datagram proof.HexBytes `json:"datagram"`
	Part     proof.HexBytes `json:"part,omitzero"`
}

// finalCase is about the spend in the file's request.
type finalCase struct {
	verdict
	Final      proof.HexBytes `json:"final"`
	Checkpoint proof.HexBytes `json:"checkpoint,omitzero"`
	Proof      proof.HexBytes `json:"proof,omitzero"`
	Acceptance proof.HexBytes `json:"acceptance,omitzero"`
	HeldHash   proof.HexBytes `json:"held_hash,omitempty"`
}

const gatewayHost = "gateway.example"

var announcedAt = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// certify makes a certificate for the gateway, or an authority's own if issuer is nil.
func certify(key crypto.Signer, issuer *tls.Certificate, lasts time.Duration, usage x509.ExtKeyUsage) *tls.Certificate {
	template := &x509.Certificate{NotBefore: announcedAt.Add(-time.Hour), NotAfter: announcedAt.Add(lasts), KeyUsage: x509.KeyUsageDigitalSignature}
	if issuer == nil {
		template.Subject, template.KeyUsage = pkix.Name{CommonName: "Test authority"}, x509.KeyUsageCertSign
		template.IsCA, template.BasicConstraintsValid = true, true
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	} else {
		template.Subject, template.DNSNames, template.ExtKeyUsage = pkix.Name{CommonName: gatewayHost}, []string{gatewayHost}, []x509.ExtKeyUsage{usage}
	}
	der := must(x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey))
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: must(x509.ParseCertificate(der))}
}

func (f *datagramFile) buildAnnouncements(network proof.Hash, key [32]byte) {
	const year, server = 365 * 24 * time.Hour, x509.ExtKeyUsageServerAuth
	p256 := func() crypto.Signer { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }
	authority := certify(p256(), nil, year, 0)
	f.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Certificate[0]}))
	own := certify(p256(), authority, year, server)
	announce := func(network proof.Hash, by *tls.Certificate) datagram.Announcement {
		return must(datagram.Announce(network, key, announcedAt.UnixMilli(), by))
	}
	add := func(name string, valid bool, host string, after time.Duration, encoded []byte) {
		c := announcementCase{verdict: verdict{Name: name, Valid: valid}, Host: host, Now: announcedAt.Add(after).UnixMilli(), Announcement: encoded}
		if valid {
			c.Key, c.Time, c.Message = key[:], announcedAt.UnixMilli(), announce(network, own).Message(network)
		}
		f.Announcements = append(f.Announcements, c)
	}
	signedBy := func(c *tls.Certificate) []byte { return announce(network, c).Encode() }
	good := signedBy(own)
	add("ECDSA", true, gatewayHost, 0, good)
	add("RSA", true, gatewayHost, 0, signedBy(certify(must(rsa.GenerateKey(rand.Reader, 2048)), authority, year, server)))
	add("almost a day old", true, gatewayHost, datagram.KeyLife-time.Millisecond, good)
	add("a day old", false, gatewayHost, datagram.KeyLife, good)
	add("dated a day ahead", false, gatewayHost, 0, must(datagram.Announce(network, key, announcedAt.Add(datagram.KeyLife).UnixMilli(), own)).Encode())
	add("for another host", false, "other.example", 0, good)
	add("for another network", false, gatewayHost, 0, announce(proof.Hash{1}, own).Encode())
	add("changed key", false, gatewayHost, 0, changed(good, 0))
	add("changed time", false, gatewayHost, 0, changed(good, 39))
	add("another authority", false, gatewayHost, 0, signedBy(certify(p256(), certify(p256(), nil, year, 0), year, server)))
	forged := certify(p256(), own, year, server)
	forged.Certificate = append(forged.Certificate, own.Certificate...)
	add("issued by a gateway", false, gatewayHost, 0, signedBy(forged))
	add("expired certificate", false, gatewayHost, 2*time.Hour, signedBy(certify(p256(), authority, time.Hour, server)))
	add("a client's certificate", false, gatewayHost, 0, signedBy(certify(p256(), authority, year, x509.ExtKeyUsageClientAuth)))
	add("no certificate", false, gatewayHost, 0, signedBy(&tls.Certificate{PrivateKey: own.PrivateKey}))
	add("cut short", false, gatewayHost, 0, good[:len(good)-1])
	add("leftover byte", false, gatewayHost, 0, longer(good))
}

func buildDatagramFile(t *testing.T) (f datagramFile) {
	network := world().Network.ID
	private := must(ecdh.X25519().GenerateKey(rand.Reader))
	public := [32]byte(private.PublicKey().Bytes())
	f.buildAnnouncements(network, public)

	spend := proof.SignSpend(network, chaintest.Key("owner"), chaintest.Hash("source"), chaintest.Hash("payload"))
	contents := datagram.Contents{Stamp: announcedAt.UnixMilli() + 60, Token: "kst_example", Asked: &pb.StreamRequest{Spend: spend[:]}}
	cryptotest.SetGlobalRandom(t, 1) // twice, to learn the one-time key that sealing will draw
	oneTime := must(ecdh.X25519().GenerateKey(rand.Reader))
	cryptotest.SetGlobalRandom(t, 1)
	request, key, _ := datagram.SealRequest(datagram.Seal, network, public, datagram.ID{1, 2, 3, 4, 5, 6, 7, 8}, contents)
	f.Request = requestCase{private.Bytes(), public[:], oneTime.Bytes(), contents.Stamp, contents.Token, spend[:], must(contents.Encode()), request, key.Secret[:]}

	add := func(name string, p datagram.Part) {
		f.Answers = append(f.Answers, answerCase{verdict{Name: name, Valid: true}, key.Seal(nil, p), p.Append(nil)})
	}
	spoil := func(name string, b []byte) {
		f.Answers = append(f.Answers, answerCase{verdict: verdict{Name: name}, Datagram: b})
	}
	add("notice: not yet accepted, ask again in 200 ms", datagram.Notice{Expect: 200 * time.Millisecond}.Part())
	add("notice: accepted with deadline 51, ask again in 1100 ms",
		datagram.Notice{Expect: 1100 * time.Millisecond, Accepted: &pb.Acceptance{Term: 1, Index: 7, Deadline: 51}}.Part())
	refusal := &pb.StreamAnswer{Outcome: pb.Outcome_OUTCOME_REFUSED, Failure: &pb.Failure{Refusal: pb.Refusal_REFUSAL_FULL, Message: "full"}}
	parts := datagram.Split(nil, datagram.AppendFinal(nil, refusal, nil, spend.StateID()), 0)
	add("refused as full: first part", parts[0])
	add("refused as full: second part", parts[1])
	spoil("changed ID", changed(f.Answers[0].Datagram, 2))
	spoil("changed number", changed(f.Answers[0].Datagram, 10))
	spoil("changed ciphertext", changed(f.Answers[0].Datagram, -1))
	spoil("another version", changed(f.Answers[0].Datagram, 0))
	spoil("part 2 of 2", key.Seal(nil, datagram.Part{Index: 2, Count: 2, Piece: []byte{0}}))
	spoil("17 parts", key.Seal(nil, datagram.Part{Count: 17, Piece: []byte{0}}))
	spoil("empty piece", key.Seal(nil, datagram.Part{Count: 1}))
	add("the largest", datagram.Part{Count: 1, Piece: make([]byte, datagram.MaxWholeSize-datagram.Part{}.AnswerSize())})
	spoil("too large", key.Seal(nil, datagram.Part{Count: 1, Piece: make([]byte, datagram.MaxWholeSize-datagram.Part{}.AnswerSize()+1)}))
	f.buildFinals(network, spend.StateID(), chaintest.Hash("payload"))
	return f
}

// buildFinals makes answers that are well formed or not. None is meant to verify.
func (f *datagramFile) buildFinals(network, id, payload proof.Hash) {
	c := proof.Checkpoint{
		Header: proof.Header{
			Network: network, Epoch: 200, Round: 1 << 40, Time: announcedAt.UnixMilli(), Leaves: 2e9,
			Previous: proof.Hash{1}, Root: proof.Hash{2}, History: proof.Hash{3}, Cut: proof.Hash{4},
		},
		Certificate: proof.Certificate{Ballot: proof.Ballot{Term: 1<<64 - 1, Attempt: 6}},
	}
	for _, seat := range []uint8{0, 2, 3, 5, 6} {
		c.Votes = append(c.Votes, proof.Vote{Signer: seat, Signature: proof.Signature{seat, 7}})
	}
	accepted := &pb.Acceptance{Shard: 200, Term: 3, Index: 1 << 33, Deadline: c.Round + 9}
	var heldHash []byte
	add := func(name string, outcome pb.Outcome, c proof.Checkpoint, boundIn uint64, at *pb.Acceptance) []byte {
		stateProof := binary.BigEndian.AppendUint64(slices.Concat([]byte("siblings and tags"), id[:], payload[:]), boundIn)
		final := datagram.AppendFinal(nil, &pb.StreamAnswer{Outcome: outcome, Proof: stateProof, Acceptance: at, HeldHash: heldHash}, &c, id)
		f.Finals = append(f.Finals, finalCase{verdict{Name: name, Valid: true}, final, c.Append(nil), stateProof, must(at.MarshalVT()), heldHash})
		return final
	}
	invalid := func(name string, final ...[]byte) {
		f.Finals = append(f.Finals, finalCase{verdict: verdict{Name: name}, Final: slices.Concat(final...)})
	}
	spoil := func(name string, form byte, short []byte) {
		invalid(name, []byte{form}, must((&pb.StreamAnswer{Checkpoint: short, Proof: []byte{1}}).MarshalVT()))
	}
	add("certified in this round", pb.Outcome_OUTCOME_CERTIFIED, c, c.Round, accepted)
	var earlier pb.StreamAnswer
	_ = earlier.UnmarshalVTUnsafe(add("certified in an earlier round", pb.Outcome_OUTCOME_CERTIFIED, c, 9, accepted)[1:])
	short := earlier.Checkpoint
	upToAcceptance := slices.Concat([]byte{1}, short)
	add("certified with no acceptance", pb.Outcome_OUTCOME_CERTIFIED, c, c.Round, nil)
	add("certified after this acceptance's deadline", pb.Outcome_OUTCOME_CERTIFIED, c, c.Round, &pb.Acceptance{Deadline: c.Round - 1})
	add("a conflict in this round", pb.Outcome_OUTCOME_CONFLICT, c, c.Round, accepted)
	add("a lookup", pb.Outcome_OUTCOME_PROOF, c, c.Round, nil)
	handover, genesis := c, proof.Checkpoint{Header: proof.Header{Network: network, Time: -1}}
	handover.NextCommittee = proof.Hash{5}
	add("an epoch's last round", pb.Outcome_OUTCOME_CERTIFIED, handover, c.Round, accepted)
	add("a lookup in an epoch's last round", pb.Outcome_OUTCOME_PROOF, handover, c.Round, nil)
	add("no votes, and a time before 1970", pb.Outcome_OUTCOME_PROOF, genesis, 0, nil)
	heldHash = []byte{9, 8, 7, 6}
	add("certified in this round, with a held hash", pb.Outcome_OUTCOME_CERTIFIED, c, c.Round, accepted)
	add("a lookup, with a held hash", pb.Outcome_OUTCOME_PROOF, c, c.Round, nil)
	invalid("a held hash cut short", []byte{2, 9, 8, 7})
	seats := len(short) - 5*64 - 1
	spoil("unknown form", 3, short)
	invalid("a leaf left out, and no checkpoint", []byte{1, 1, 1, 1, 1, 1})
	invalid("an acceptance cut short", upToAcceptance, []byte{1, 1, 1})
	invalid("shard of 17 bits", binary.AppendUvarint(slices.Clone(upToAcceptance), 1<<16), []byte{1, 1, 1, 1})
	invalid("deadline of 65 bits", upToAcceptance, binary.AppendUvarint([]byte{1, 1, 1}, 1<<64-1), []byte{1})
	spoil("cut short", 0, short[:len(short)-1])
	spoil("no seats", 0, short[:seats])
	spoil("leftover byte", 0, longer(short))
	spoil("no next committee after its bit", 0, slices.Concat(short[:seats], []byte{short[seats] | 0x80}, short[seats+1:]))
	spoil("epoch of 33 bits", 0, slices.Concat(binary.AppendUvarint(nil, 1<<32), short[2:]))
	spoil("round of 65 bits", 0, slices.Concat(short[:2], bytes.Repeat([]byte{0x80}, 9), []byte{2}, short[8:]))
}

func TestDatagram(t *testing.T) {
	const name = "datagram.json"
	if _, err := os.Stat(name); *update && err != nil { // delete it to have it made again
		golden(t, name, append(must(json.MarshalIndent(buildDatagramFile(t), "", " ")), '\n'))
	}
	var f datagramFile
	if err := json.Unmarshal(must(os.ReadFile(name)), &f); err != nil {
		t.Fatal(err)
	}
	network := world().Network.ID
	trust := &datagram.Trust{Network: network, Roots: x509.NewCertPool()}
	trust.Roots.AppendCertsFromPEM([]byte(f.CA))
	for _, c := range f.Announcements {
		a, err := trust.Verify(c.Announcement, c.Host, time.UnixMilli(c.Now))
		if (err == nil) != c.Valid || c.Valid && (a.Key != [32]byte(c.Key) || a.Time != c.Time || !bytes.Equal(a.Message(network), c.Message)) {
			t.Errorf("announcement %q: %v", c.Name, err)
		}
	}

	r := f.Request
	m, _ := datagram.Parse(r.Datagram)
	opened := datagram.NewOpener(network, must(ecdh.X25519().NewPrivateKey(r.GatewayPrivate))).Open([]datagram.Message{m})[0]
	if opened.Err != nil || opened.Stamp != r.Stamp || opened.Token != r.Token || !bytes.Equal(opened.Asked.Spend, r.Spend) ||
		!bytes.Equal(must(opened.Encode()), r.Plaintext) || opened.Key.Secret != [16]byte(r.Secret) {
		t.Fatalf("the request opens as %+v", opened)
	}
	if m.Enc() != [32]byte(must(ecdh.X25519().NewPrivateKey(r.OneTimePrivate)).PublicKey().Bytes()) {
		t.Error("the request was sealed with another one-time key")
	}
	for _, c := range f.Finals {
		a, err := datagram.ParseFinal(c.Final, network, (*proof.Spend)(r.Spend).StateID(), chaintest.Hash("payload"))
		if (err == nil) != c.Valid || !bytes.Equal(a.GetCheckpoint(), c.Checkpoint) || !bytes.Equal(a.GetProof(), c.Proof) ||
			!bytes.Equal(a.GetHeldHash(), c.HeldHash) || !bytes.Equal(must(a.GetAcceptance().MarshalVT()), c.Acceptance) {
			t.Errorf("final answer %q reads as %v, %v", c.Name, a, err)
		}
	}
	for _, c := range f.Answers {
		var part []byte
		if m, ok := datagram.Parse(c.Datagram); ok {
			if p, err := opened.Key.Open(m); err == nil {
				part = p.Append(nil)
			}
		}
		if (part != nil) != c.Valid || !bytes.Equal(part, c.Part) {
			t.Errorf("answer %q opens as %x", c.Name, part)
		}
	}
}
