package e2e

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/api/keelstone/v1/keelstonev1connect"
	"keelstone.example/keelstone/proof"
)

func (n *network) public() *proof.Network {
	public, err := proof.LoadNetwork(n.File())
	if err != nil {
		n.t.Fatal(err)
	}
	return public
}

var owner = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func sign(network proof.Hash, source byte) proof.Spend {
	return proof.SignSpend(network, owner, proof.Hash{source}, proof.Hash{1})
}

// badSignatures are well-formed spends that only the signature rule refuses.
func badSignatures(network proof.Hash) map[string]proof.Spend {
	forged, altered := sign(network, 201), sign(network, 202)
	forged[proof.SpendSignatureOffset+40] ^= 1
	altered[proof.SpendPayloadOffset] ^= 1
	// With the identity as key and as R, S = 0 satisfies the equation for any message.
	ownerless := proof.Spend{0: 1, 1: 1, 2: 1, proof.SpendSignatureOffset: 1}
	return map[string]proof.Spend{"forged": forged, "altered": altered, "ownerless": ownerless, "for another network": sign(proof.Hash{9}, 203)}
}

func spendJSON(s proof.Spend) string {
	return fmt.Sprintf(`{"owner":"%v","source":"%v","payload":"%v","signature":"%x"}`, s.Owner(), s.Source(), s.Payload(), s[proof.SpendSignatureOffset:])
}

func TestABadCallGetsAClearErrorAndIsNeverLogged(t *testing.T) {
	n := start(t)
	public := n.public()
	post := func(body string) (status int, reply struct {
		Outcome, Message string
		Failure          struct{ Refusal, Message string }
	}) {
		response, err := http.Post(public.Gateways[0]+keelstonev1connect.GatewaySpendProcedure, "application/json", strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); json.Unmarshal(text, &reply) != nil {
			t.Fatalf("the reply is not JSON: %q", text)
		}
		return response.StatusCode, reply
	}
	good := spendJSON(sign(public.ID, 1))
	bodies := map[string]string{
		"empty":            "{}",
		"not JSON":         "spend, please",
		"cut short":        good[:len(good)/2],
		"a short field":    good[:len(good)-4] + `"}`,
		"not hex":          good[:len(good)-4] + `zz"}`,
		"a misspelt field": strings.Replace(good, "payload", "paylaod", 1),
		"oversized":        good[:len(good)-1] + strings.Repeat(" ", pb.MaxRequestBytes) + "}",
	}
	for name, spend := range badSignatures(public.ID) {
		bodies[name] = spendJSON(spend)
	}
	for name, body := range bodies {
		status, reply := post(body)
		refused := reply.Outcome == "OUTCOME_REFUSED" && reply.Failure.Refusal == "REFUSAL_INVALID" && reply.Failure.Message != ""
		if !refused && (status/100 != 4 || reply.Message == "") {
			t.Errorf("%s: status %d, %+v", name, status, reply)
		}
	}
	if _, reply := post(good); reply.Outcome != "OUTCOME_CERTIFIED" {
		t.Errorf("the good spend: %+v", reply)
	}
	// A caller with no verifier has only the gateway's word that it lost.
	rival := proof.SignSpend(public.ID, owner, proof.Hash{1}, proof.Hash{2})
	if _, reply := post(spendJSON(rival)); reply.Outcome != "OUTCOME_CONFLICT" {
		t.Errorf("its rival: %+v", reply)
	}
	n.requireLogged(1)
}

func (n *network) requireLogged(spends int) {
	n.t.Helper()
	var logged float64
	for _, replica := range n.Replicas(0) { // the lead may have moved
		logged += replica.Metric("keelstone_aggregator_admitted_total")
	}
	if int(logged) != spends {
		n.t.Errorf("%v spends were logged, want %d", logged, spends)
	}
	n.client("status").is("leaves", spends)
}

func TestBadSpendsDoNotFailTheirBatchMates(t *testing.T) {
	n := start(t)
	public := n.public()
	good := sign(public.ID, 200)
	bad := [][]byte{nil, good[:proof.SpendSize-1], append(good[:], 0), append([]byte{2}, good[1:]...), append([]byte{1, 2}, good[2:]...)}
	for _, spend := range badSignatures(public.ID) {
		bad = append(bad, spend[:])
	}
	var batch pb.ExchangeRequest // even tags are good
	for i := range bad {
		mate := sign(public.ID, byte(i))
		batch.Requests = append(batch.Requests, &pb.StreamRequest{Tag: uint64(2 * i), Spend: mate[:]}, &pb.StreamRequest{Tag: uint64(2*i + 1), Spend: bad[i]})
	}

	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dialer := websocket.Dialer{Subprotocols: []string{pb.Subprotocol}}
	stream, response, err := dialer.Dial("ws"+strings.TrimPrefix(public.Gateways[0], "http")+keelstonev1connect.GatewayExchangeProcedure, nil)
	check(err)
	defer response.Body.Close()
	defer stream.Close()
	check(stream.SetReadDeadline(time.Now().Add(n.Patience)))
	message, err := batch.MarshalVT()
	check(err)
	check(stream.WriteMessage(websocket.BinaryMessage, message))
	for waiting := len(batch.Requests); waiting > 0; {
		var answers pb.ExchangeResponse
		_, message, err := stream.ReadMessage()
		check(err)
		check(answers.UnmarshalVTUnsafe(message))
		for _, a := range answers.Answers {
			switch good := a.Tag%2 == 0; {
			case good && a.Outcome == pb.Outcome_OUTCOME_ACCEPTED:
			case good && a.Outcome == pb.Outcome_OUTCOME_CERTIFIED,
				!good && a.Failure.GetRefusal() == pb.Refusal_REFUSAL_INVALID && a.Failure.GetMessage() != "":
				waiting--
			default:
				t.Fatalf("request %d is answered %v", a.Tag, a)
			}
		}
	}
	n.requireLogged(len(bad))
}
