package bench

import (
	"crypto/ecdh"
	"crypto/rand"
	"testing"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

func TestCheapSealsOpenAndDiffer(t *testing.T) {
	seen := map[[16]byte]bool{}
	for range 10 {
		private, _ := ecdh.X25519().GenerateKey(rand.Reader)
		opener := datagram.NewOpener(proof.Hash{1}, private)
		for range 10 {
			request, key, err := datagram.SealRequest(sealCheaply, proof.Hash{1}, opener.Public, datagram.ID{}, datagram.Contents{Token: "token", Asked: &pb.StreamRequest{}})
			if err != nil {
				t.Fatal(err)
			}
			m, _ := datagram.Parse(request)
			if opened := opener.Open([]datagram.Message{m})[0]; opened.Err != nil || opened.Token != "token" || opened.Key != key || seen[key.Secret] {
				t.Fatalf("it opens as %+v", opened)
			}
			seen[key.Secret] = true
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	private, _ := ecdh.X25519().GenerateKey(rand.Reader)
	key := [32]byte(private.PublicKey().Bytes())
	for b.Loop() {
		_, _, _, _ = sealCheaply(key, []byte("info"), nil, make([]byte, 400), "export")
	}
}
