package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

func lookupWith(tag uint64, id proof.Hash, nonce proof.Nonce) *pb.StreamRequest {
	return &pb.StreamRequest{Tag: tag, StateId: id[:], Nonce: nonce[:]}
}

// wantConfirmed checks, as a client does, that a confirmation shows a round to be current for a nonce.
func wantConfirmed(t *testing.T, n *gatewaytest.Network, round uint64, nonce proof.Nonce, confirmation, path []byte) {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	verifier := proof.NewVerifier(n.Public())
	var checkpoint proof.Checkpoint
	var handovers []proof.Handover
	n.Do(func() {
		checkpoint = n.Chain.Rounds[round].Checkpoint()
		for _, r := range n.Chain.Rounds {
			if h, ok := r.Handover(); ok {
				handovers = append(handovers, h)
			}
		}
	})
	check(verifier.Learn(handovers...))
	certified, err := verifier.Verify(checkpoint)
	check(err)
	parsed, err := proof.ParseConfirmation(confirmation)
	check(err)
	confirmed, err := verifier.VerifyConfirmation(parsed)
	check(err)
	check(confirmed.Covers(certified, nonce, path))
}

// seatsAnswer has change edit each certifier's answer to a poll, which the seat then signs. It is lost if change returns false.
func seatsAnswer(n *gatewaytest.Network, change func(seat int, a *wire.PollAnswer) bool) {
	n.Do(func() {
		n.Lose = func(from, _ string, m any) bool {
			a, ok := m.(*wire.PollAnswer)
			node, _ := roster.ParseName(from)
			if !ok || node.Role != roster.Certifier {
				return false
			}
			before := a.Highest()
			sent := change(node.Index, a)
			if a.Highest() != before && !a.Root.IsZero() {
				a.Sign(n.Public().ID, n.Chain.Keys[node.Index])
			}
			return !sent
		}
	})
}

// soon is enough for a batch and a poll, and too little for a second poll of the same lookup.
const soon = 100 * time.Millisecond

func TestOnlyAnUnspentAnswerToANonceHasAConfirmationAndAStreamSharesIt(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.Spend("spent", "bob")
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		n.Certify()
		term.after(moment, outcomes{1: certified})

		nonces := []proof.Nonce{proof.NewNonce(), proof.NewNonce(), proof.NewNonce()}
		requests := []*pb.StreamRequest{lookupWith(100, spend.StateID(), nonces[0]), lookupRequest(101, proof.Hash{1})}
		want := outcomes{100: proved, 101: proved}
		for tag := range uint64(30) {
			requests, want[tag] = append(requests, lookupWith(tag, proof.Hash{byte(tag)}, nonces[tag%3])), proved
		}
		term.send(requests...)
		got := term.after(soon, want)
		var sent [][]byte
		for tag, a := range got {
			if len(a.Confirmation) > 0 {
				sent = append(sent, a.Confirmation)
			}
			if tag >= 100 && len(a.Confirmation)+len(a.NoncePath) > 0 {
				t.Errorf("tag %d is spent or has no nonce, and is confirmed", tag)
			}
		}
		if len(sent) != 1 {
			t.Fatalf("the lookups of one message got %d confirmations", len(sent))
		}
		for tag := range uint64(30) {
			wantConfirmed(t, n, got[tag].AsOfRound, nonces[tag%3], sent[0], got[tag].NoncePath)
		}
	})
}

// Two polls of the same nonce have one root, and the client goes by the newest confirmation that names it.
func TestARepeatedNonceGetsItsNewConfirmation(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		nonce := proof.NewNonce()
		for range 2 {
			term.send(lookupWith(1, proof.Hash{1}, nonce))
			a := term.after(soon, outcomes{1: proved})[1]
			wantConfirmed(t, n, a.AsOfRound, nonce, a.Confirmation, a.NoncePath)
			n.HandOver()
			time.Sleep(time.Second) // for the gateway to ask the seats about it
		}
	})
}

func TestTwoBadSeatsDelayNoLookup(t *testing.T) {
	for name, lie := range map[string]func(*wire.PollAnswer) bool{
		"silent":              func(*wire.PollAnswer) bool { return false },
		"one round too high":  func(a *wire.PollAnswer) bool { a.Unsure = a.Round + 1; return true },
		"the highest round":   func(a *wire.PollAnswer) bool { a.Unsure = wire.AnyRound; return true },
		"too low":             func(a *wire.PollAnswer) bool { a.Round = 0; return true },
		"a bad signature":     func(a *wire.PollAnswer) bool { a.Signature[0]++; return true },
		"no signature":        func(a *wire.PollAnswer) bool { a.Signature = proof.Signature{}; return true },
		"another epoch":       func(a *wire.PollAnswer) bool { a.Epoch++; return true },
		"another poll's root": func(a *wire.PollAnswer) bool { a.Root[0]++; return true },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
				seatsAnswer(n, func(seat int, a *wire.PollAnswer) bool { return seat >= 2 || lie(a) }) // they answer first
				time.Sleep(5 * time.Second)
				nonce := proof.NewNonce()
				term.send(lookupWith(1, proof.Hash{1}, nonce))
				a := term.after(soon, outcomes{1: proved})[1]
				wantConfirmed(t, n, a.AsOfRound, nonce, a.Confirmation, a.NoncePath)
			})
		})
	}
}

func TestALookupWaitsForARoundThatThreeSeatsHaveLocked(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		// They are always a round ahead, as when certification is slow. A lookup must not chase them.
		seatsAnswer(n, func(seat int, a *wire.PollAnswer) bool {
			if seat >= 4 {
				a.Unsure = a.Round + 1
			}
			return true
		})
		nonce := proof.NewNonce()
		term.send(lookupWith(1, proof.Hash{1}, nonce))
		term.after(3*time.Second, nil)
		n.Certify()
		a := term.after(soon, outcomes{1: proved})[1]
		wantConfirmed(t, n, 2, nonce, a.Confirmation, a.NoncePath)
		if a.AsOfRound != 2 {
			t.Errorf("the proof is of round %d", a.AsOfRound)
		}

		// Round 3 is never certified. Nobody can tell that from a round that is certified elsewhere.
		term.send(lookupWith(2, proof.Hash{1}, proof.NewNonce()))
		wantRefusal(t, term.after(5*time.Second, outcomes{2: refused})[2], pb.Refusal_REFUSAL_NO_QUORUM)
		term.send(lookupWith(3, proof.Hash{1}, proof.NewNonce()))
		wantRefusal(t, term.after(soon, outcomes{3: refused})[3], pb.Refusal_REFUSAL_NO_QUORUM)
	})
}

// Shard 0's leader and its followers are all there, and say that no later round exists.
func TestFourSeatsConfirmNothing(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		seatsAnswer(n, func(seat int, _ *wire.PollAnswer) bool { return seat < 4 })
		term.send(lookupWith(1, proof.Hash{1}, proof.NewNonce()), lookupRequest(2, proof.Hash{2}))
		for _, a := range term.after(5*time.Second, outcomes{1: refused, 2: refused}) {
			wantRefusal(t, a, pb.Refusal_REFUSAL_NO_QUORUM)
		}
	})
}

func TestALostPollIsRepeatedAndALateOneStillCounts(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		lose[wire.Poll](n)
		nonce := proof.NewNonce()
		term.send(lookupWith(1, proof.Hash{1}, nonce))
		term.after(soon, nil)
		heal(n)
		a := term.after(moment, outcomes{1: proved})[1]
		wantConfirmed(t, n, a.AsOfRound, nonce, a.Confirmation, a.NoncePath)

		var first [roster.Seats]*wire.PollAnswer
		seatsAnswer(n, func(seat int, a *wire.PollAnswer) bool {
			if first[seat] == nil && !a.Root.IsZero() {
				first[seat] = a
			}
			return a.Root.IsZero()
		})
		early, later := proof.NewNonce(), proof.NewNonce()
		term.send(lookupWith(2, proof.Hash{1}, early))
		term.after(time.Second, nil)
		term.send(lookupWith(3, proof.Hash{1}, later), lookupRequest(4, proof.Hash{1}))
		term.after(soon, nil)
		// That poll went before the last two lookups came, so it does not serve them.
		seatsAnswer(n, func(seat int, a *wire.PollAnswer) bool { return a == first[seat] })
		for seat, a := range first {
			n.Arrive(roster.CertifierName(seat), roster.GatewayName(0), a)
		}
		a = term.after(soon, outcomes{2: proved})[2]
		wantConfirmed(t, n, a.AsOfRound, early, a.Confirmation, a.NoncePath)
	})
}

func TestAFloodOfLookupsCostsASeatFiftySignaturesASecond(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		signed, want := 0, outcomes{}
		seatsAnswer(n, func(seat int, a *wire.PollAnswer) bool {
			if seat == 0 && !a.Root.IsZero() {
				signed++
			}
			return true
		})
		for tag := range uint64(1000) {
			term.send(lookupWith(tag, proof.Hash{byte(tag)}, proof.NewNonce()))
			want[tag] = proved
			time.Sleep(time.Millisecond)
		}
		term.after(soon, want)
		n.Do(func() {
			if signed > 51 {
				t.Errorf("a seat signed %d times in a second", signed)
			}
		})
	})
}

func TestCallsAndBundlesAreConfirmed(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.Spend("spent", "bob")
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		n.Certify()
		transport := &http.Transport{DialContext: n.Dial}
		defer transport.CloseIdleConnections()
		nonce := proof.NewNonce()

		var a pb.Answer
		_, body := post(t, transport, base+"Lookup", "", fmt.Sprintf(`{"state_id":"%v","nonce":"%v"}`, proof.Hash{1}, nonce))
		if err := protojson.Unmarshal([]byte(body), &a); err != nil || a.Failure != nil {
			t.Fatal(body, err)
		}
		wantConfirmed(t, n, a.GetAsOfRound(), nonce, a.Confirmation, a.NoncePath)

		var bundle pb.ProveResponse
		_, body = post(t, transport, base+"Prove", "", fmt.Sprintf(`{"state_ids":["%v","%v","%v"],"nonce":"%v"}`, spend.StateID(), proof.Hash{1}, proof.Hash{255}, nonce))
		if err := protojson.Unmarshal([]byte(body), &bundle); err != nil {
			t.Fatal(body, err)
		}
		wantConfirmed(t, n, bundle.GetAsOfRound(), nonce, bundle.Confirmation, bundle.NoncePath)
	})
}

func TestABadNonceIsRefused(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		short := lookupRequest(2, proof.Hash{1})
		short.Nonce = []byte{1}
		term.send(lookupWith(1, proof.Hash{1}, proof.Nonce{}), short)
		for _, a := range term.after(moment, outcomes{1: refused, 2: refused}) {
			wantRefusal(t, a, pb.Refusal_REFUSAL_INVALID)
		}
		transport := &http.Transport{DialContext: n.Dial}
		defer transport.CloseIdleConnections()
		for call, states := range map[string]string{"Lookup": `"state_id":"%v"`, "Prove": `"state_ids":["%v"]`} {
			for _, nonce := range []string{proof.Nonce{}.String(), "ab", strings.Repeat("z", 32)} {
				status, body := post(t, transport, base+call, "", fmt.Sprintf(`{`+states+`,"nonce":"%v"}`, proof.Hash{1}, nonce))
				if status != http.StatusBadRequest || !strings.Contains(body, "nonce") {
					t.Errorf("%s with the nonce %q: %d %s", call, nonce, status, body)
				}
			}
		}
	})
}

// One follower cannot reach the seats, so it cannot tell whether an unspent state is pending.
func TestALookupLeavesAReplicaThatIsUnsure(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		unsure := 0
		n.Do(func() {
			n.Lose = func(from, _ string, m any) bool {
				if answers, ok := m.(*wire.Answers); ok && from == roster.AggregatorName(0, 1) {
					a, _, _ := wire.NextAnswer(answers.Data)
					answers.Data, unsure = wire.AppendAnswer(nil, a.Tag, wire.Refused, []byte{byte(wire.Unsure)}), unsure+1
				}
				return false
			}
		})
		for range 5 {
			term.send(lookupWith(1, proof.Hash{1}, proof.NewNonce()))
			term.after(moment, outcomes{1: proved})
		}
		n.Do(func() {
			if unsure != 1 {
				t.Errorf("it was asked %d times", unsure)
			}
		})
	})
}

func TestAMirrorSaysThatItCannotConfirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := gatewaytest.New(t, 1, 1)
		n.Start(0, gateway.Config{Mirror: true})
		transport := &http.Transport{DialContext: n.Dial}
		defer transport.CloseIdleConnections()
		for nonce, told := range map[string]bool{proof.NewNonce().String(): true, "": false} {
			_, body := post(t, transport, base+"Lookup", "", fmt.Sprintf(`{"state_id":"%v","nonce":"%v"}`, proof.Hash{1}, nonce))
			if !strings.Contains(body, "OUTCOME_UNSPENT") || !strings.Contains(body, `"confirmation":""`) || strings.Contains(body, "this is a mirror") != told {
				t.Errorf("with the nonce %q: %s", nonce, body)
			}
		}
	})
}
