package bench

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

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

func TestEachPhoneGetsItsOwnLiveTokenFromTheStockOrAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, maker, _ := ed25519.GenerateKey(nil)
		c := Config{Network: new(proof.Network), PhoneMaker: maker, PhoneShare: 1, Rate: 100, Duration: 2 * time.Second, Start: time.Now().Add(time.Hour)}
		emptied, outlived, seen := newDeviceTokens(c), newDeviceTokens(c), map[string]bool{}
		if len(emptied.stock) == 0 {
			t.Fatal("none was signed ahead")
		}
		take := func(from *deviceTokens) {
			for range 400 {
				claims, _ := base64.RawURLEncoding.DecodeString(strings.Split(from.next(), ".")[1])
				device, left := gjson.GetBytes(claims, "sub").Str, time.Until(time.Unix(gjson.GetBytes(claims, "exp").Int(), 0))
				if seen[device] || left < tokenLife/2 || left > tokenLife {
					t.Fatalf("token %d has %v left: %s", len(seen), left, claims)
				}
				seen[device] = true
			}
		}
		time.Sleep(time.Hour)
		take(emptied)
		time.Sleep(tokenLife)
		take(outlived)
	})
}

func BenchmarkSeal(b *testing.B) {
	private, _ := ecdh.X25519().GenerateKey(rand.Reader)
	key := [32]byte(private.PublicKey().Bytes())
	for b.Loop() {
		_, _, _, _ = sealCheaply(key, []byte("info"), nil, make([]byte, 400), "export")
	}
}
