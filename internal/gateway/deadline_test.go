package gateway_test

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// The spend is certified in the first round, but its proof never reaches the gateway that took it.
func TestAnAcceptedSpendsClientHearsByItsDeadline(t *testing.T) {
	for carrier, spend := range map[string]func(*testing.T, *client.Client, proof.Spend) client.Outcome{
		"call": func(t *testing.T, c *client.Client, s proof.Spend) client.Outcome {
			result, _ := c.Spend(t.Context(), s)
			return result.Outcome
		},
		"stream": spendOnAStream,
	} {
		for name, test := range map[string]struct {
			othersHear bool
			want       client.Outcome
		}{"a silent shard": {false, client.Unknown}, "one gateway is cut off": {true, client.Certified}} {
			t.Run(carrier+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := gatewaytest.New(t, 1, 2)
					n.Start(0, gateway.Config{})
					n.Start(1, gateway.Config{})
					silenceAfterAcceptance(n, test.othersHear)
					n.Every(time.Second, n.Certify)
					c, _ := client.New(n.Public(), client.Options{Calls: client.HTTPS, Dial: n.Dial, Timeout: time.Minute})
					defer c.Close()
					began := time.Now()
					if got := spend(t, c, n.Spend("voucher", "bob")); got != test.want || time.Since(began) > 11500*time.Millisecond {
						t.Fatalf("it is %v after %v", got, time.Since(began))
					}
				})
			})
		}
	}
}

// silenceAfterAcceptance loses the shard's answers after its first: those to the same gateway, or all.
func silenceAfterAcceptance(n *gatewaytest.Network, othersHear bool) {
	var home string
	n.Do(func() {
		n.Lose = func(_, to string, m any) bool {
			_, answers := m.(*wire.Answers)
			if answers && home == "" {
				home = to
				return false
			}
			return answers && (to == home || !othersHear)
		}
	})
}

func spendOnAStream(t *testing.T, c *client.Client, s proof.Spend) client.Outcome {
	results := make(chan client.Outcome, 1)
	stream, err := c.OpenStream(t.Context(), client.StreamOptions{OnResult: func(r *client.Result) { results <- r.Outcome }})
	if err != nil || stream.Spend(0, &s) != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	return <-results
}

func TestASpendIsNotCalledAcceptedAfterItsDeadline(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		var lateAcceptance func()
		n.Do(func() {
			n.Shards[0].Stalled = true
			n.Lose = func(from, to string, m any) bool {
				_, answers := m.(*wire.Answers)
				if answers && lateAcceptance == nil {
					lateAcceptance = func() { n.Arrive(from, to, m) }
				}
				return answers
			}
		})
		term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
		term.after(moment, nil)
		for range 10 {
			n.Certify()
		}
		term.after(moment, nil)
		heal(n)
		lateAcceptance()
		term.after(moment, nil)
		if a := term.after(time.Second, outcomes{1: accepted})[1]; a.Acceptance.Deadline <= 11 {
			t.Fatalf("it is accepted as %v", a.Acceptance)
		}
	})
}

func TestAProofIsAskedForAgainWhileItsShardIsSilent(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
		term.after(moment, outcomes{1: accepted})
		lose[wire.Answers](n) // the leader's proof, and then the answer to the first question
		n.Certify()
		term.after(5*time.Second, nil)
		heal(n)
		term.after(3*time.Second, outcomes{1: certified})
	})
}

// The replicas' disks are so slow that they apply each round long after the gateway has it.
func TestAnAcceptedSpendWaitsForAShardThatHasYetToApplyItsRound(t *testing.T) {
	for want, stalled := range map[pb.Outcome]bool{certified: false, expired: true} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
			term.after(moment, outcomes{1: accepted})
			n.Do(func() { n.Lose = tellToAskAgain })
			for range 13 {
				n.Do(func() {
					n.Shards[0].Stalled = stalled
					for i := range n.Shards[0].Behind {
						n.Shards[0].Behind[i] = n.Chain.Latest().Header.Round
					}
				})
				n.Certify()
				term.after(time.Second, nil)
			}
			heal(n)
			n.Do(func() { n.Shards[0].Behind = [3]uint64{} })
			if a := term.after(time.Second, outcomes{1: want})[1]; a.Proof == nil {
				t.Fatalf("it is %v with no proof", want)
			}
		})
	}
}

// A replica that is left alone cannot get the entries that it lacks, and one whose disk hangs applies none.
func TestAReplicaThatIsStuckDoesNotKeepAMissedDeadlineFromTheClient(t *testing.T) {
	for name, test := range map[string]struct {
		leader, rounds int
	}{"with no leader": {-1, 10}, "with a leader": {0, 31}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
				term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
				term.after(moment, outcomes{1: accepted})
				n.Elect(0, test.leader)
				n.Do(func() {
					n.Shards[0].Stalled = true
					n.Lose = func(from, to string, m any) bool {
						if status, ok := m.(*wire.Status); ok && strings.HasPrefix(from, "aggregator-0-") {
							status.Round = 0
						}
						return tellToAskAgain(from, to, m)
					}
				})
				for range test.rounds {
					n.Certify()
					time.Sleep(time.Second)
				}
				if a := term.after(moment, outcomes{1: expired})[1]; len(a.Failure.GetCut()) == 0 {
					t.Fatalf("it comes with no cut: %v", a)
				}
			})
		})
	}
}

// The shard dies after one more round, which has the spend or only a neighbour. Two seats lie.
// All are silent from the third round on, as if they had restarted.
func TestTheSeatsProveTheOutcomeOfASpendWhoseShardIsDown(t *testing.T) {
	for _, want := range []pb.Outcome{certified, expired} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			spend := n.SpendIn(128, 255, "voucher")
			id := spend.StateID()
			old := recordOf(n, id)
			term.send(spendRequest(2, n.SpendIn(id[0], id[0], "neighbour")))
			term.after(moment, outcomes{2: accepted})
			n.Certify()
			term.after(time.Second/2, outcomes{2: certified})
			term.send(spendRequest(1, spend))
			term.after(moment, outcomes{1: accepted})
			var asked []*wire.Carry
			n.Do(func() {
				n.Shards[1].Stalled, n.Shards[1].Down = want == expired, [3]bool{true, true, true}
				n.Lose = func(_, _ string, m any) bool {
					if carry, ok := m.(*wire.Carry); ok {
						asked = append(asked, carry)
					}
					_, answers := m.(*wire.Answers)
					return answers
				}
			})
			n.Certify()
			term.after(2*time.Second, nil)
			var round uint64
			n.Do(func() {
				if len(asked) != proof.CommitteeSize || asked[0].Since != 3 {
					t.Fatalf("the seats were asked %v", asked)
				}
				round = asked[0].Round
			})
			n.Arrive("certifier-0", "gateway-0", &wire.Carried{Round: round, Data: old})
			n.Arrive("certifier-1", "gateway-0", &wire.Carried{Round: round, Data: recordOf(n, id)})
			n.Arrive("certifier-2", "gateway-0", &wire.Carried{Round: round, Data: wire.AppendBranch(nil, id, branch.Of(append(n.Prove(id), 0)))})
			if want == expired {
				passRounds(n, 8)
				term.after(moment, nil)
				n.Certify()
			}
			if a := term.after(time.Second/2, outcomes{1: want})[1]; !bytes.Equal(a.Proof, n.Prove(id)) {
				t.Fatalf("it is %v with the proof %x", want, a.Proof)
			}
		})
	}
}

// tellToAskAgain loses nothing, but turns each answer into that of a replica which is behind.
func tellToAskAgain(_, _ string, m any) bool {
	if answers, ok := m.(*wire.Answers); ok {
		var again []byte
		for a, rest, err := wire.NextAnswer(answers.Data); err == nil; a, rest, err = wire.NextAnswer(rest) {
			again = wire.AppendAnswer(again, a.Tag, wire.Again, nil)
		}
		answers.Data = again
	}
	return false
}

// The leader that accepted it has gone, and the replicas stay three rounds behind, or more.
func TestAnAcceptedSpendsProofIsFetchedFromReplicasThatLag(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		for range 3 {
			n.Certify()
		}
		term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
		term.after(moment, outcomes{1: accepted})
		n.Elect(0, 1)
		n.Do(func() {
			n.Shards[0].Behind = [3]uint64{4, 4, 3}
			n.Lose = func(_, to string, m any) bool {
				lookup, ok := m.(*wire.Lookup)
				return ok && (to != "aggregator-0-2" || lookup.MinRound+3 > n.Chain.Latest().Header.Round)
			}
		})
		n.Every(time.Second, n.Certify)
		term.after(7*time.Second, outcomes{1: certified})
	})
}

func recordOf(n *gatewaytest.Network, id proof.Hash) []byte {
	return wire.AppendBranch(nil, id, branch.Of(n.Prove(id)))
}

// loseShardOne has it answer nothing more. One seat carries a state's proof when it is asked to.
func loseShardOne(n *gatewaytest.Network, id proof.Hash, stalled bool) {
	n.Do(func() {
		n.Shards[1].Stalled, n.Shards[1].Down = stalled, [3]bool{true, true, true}
		n.Lose = func(_, to string, m any) bool {
			if carry, ok := m.(*wire.Carry); ok && to == "certifier-0" {
				go func() {
					n.Arrive(to, "gateway-0", &wire.Carried{Round: carry.Round, Data: recordOf(n, id)})
				}()
			}
			_, answers := m.(*wire.Answers)
			return answers
		}
	})
}

// A forgery came first, so neither of the two joins the other.
func TestEachRequestForASpendGetsItsCarriedProof(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(128, 255, "voucher")
		forged := spend
		forged[len(forged)-1]++
		term.send(spendRequest(1, forged), spendRequest(2, spend), spendRequest(3, spend))
		term.after(moment, outcomes{1: refused, 2: accepted, 3: accepted})
		loseShardOne(n, spend.StateID(), false)
		n.Certify()
		term.after(2*time.Second, outcomes{2: certified, 3: certified})
	})
}

func TestALiarsOldProofDoesNotDisplaceACarriedOne(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(128, 255, "voucher")
		id := spend.StateID()
		old := recordOf(n, id)
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		loseShardOne(n, proof.Hash{}, false) // no seat answers for id by itself
		for range 10 {
			term.after(time.Second/2, nil)
			n.Certify()
		}
		term.after(moment, nil)
		var round uint64
		n.Do(func() { round = n.Chain.Latest().Header.Round })
		n.Arrive("certifier-1", "gateway-0", &wire.Carried{Round: round, Data: recordOf(n, id)})
		n.Arrive("certifier-2", "gateway-0", &wire.Carried{Round: round, Data: old})
		term.after(moment, outcomes{1: certified})
	})
}

// Its first request has ended by the time that it comes back, before the deadline or after.
func TestAClientThatComesBackGetsACarriedProof(t *testing.T) {
	for name, test := range map[string]struct {
		lookup, stalled bool
		rounds          int
	}{
		"it sends the spend again":   {false, false, 4},
		"it polls":                   {true, false, 4},
		"it polls late":              {true, false, 13},
		"it polls for an expiry":     {true, true, 13},
		"it polls for a pending one": {true, true, 6},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
				spend, first := n.SpendIn(128, 255, "voucher"), openTerminal(t, n, "")
				id := spend.StateID()
				first.send(spendRequest(1, spend))
				first.after(moment, outcomes{1: accepted})
				first.conn.Close()
				loseShardOne(n, id, test.stalled)
				for range test.rounds {
					n.Certify()
					time.Sleep(time.Second)
				}
				request, want := spendRequest(2, spend), certified
				if test.lookup {
					request, want = lookupRequest(2, id), proved
				}
				term.send(request)
				a := term.after(time.Second, outcomes{2: want})[2]
				if !bytes.Equal(a.Proof, n.Prove(id)) || a.Pending != (test.stalled && test.rounds < 10) {
					t.Fatalf("the answer is %v", a)
				}
			})
		})
	}
}

// Another shard's answer has shown the gateway a round whose cut it lacks, so the seats cannot be asked to carry a proof that far.
func TestACarriedProofIsNoOlderThanTheGatewaysNewestRound(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(128, 255, "voucher")
		id := spend.StateID()
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		n.Certify()
		term.after(time.Second/2, outcomes{1: certified})
		loseShardOne(n, id, false)
		time.Sleep(2 * time.Second)
		n.Do(func() {
			carry := n.Lose
			n.Lose = func(from, to string, m any) bool {
				carry(from, to, m)
				_, announced := m.(*wire.Certified)
				_, fetched := m.(*wire.Latest)
				return announced || fetched
			}
		})
		n.Certify()
		term.send(lookupRequest(2, proof.Hash{1}))
		term.after(soon, outcomes{2: proved})
		term.send(lookupRequest(3, id))
		term.after(soon, nil)
		loseShardOne(n, id, false)
		n.Certify()
		term.after(soon, outcomes{3: proved})
	})
}

// A replica reports round 0 until it has loaded its tree.
func TestAReplicaThatRestartsAndStandsStillKeepsNoClientWaiting(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
		term.after(moment, outcomes{1: accepted})
		n.Elect(0, -1)
		var loaded uint64
		n.Do(func() {
			n.Shards[0].Stalled = true
			n.Lose = func(from, to string, m any) bool {
				if status, ok := m.(*wire.Status); ok && strings.HasPrefix(from, "aggregator-0-") {
					status.Round = loaded
				}
				return tellToAskAgain(from, to, m)
			}
		})
		for range 9 {
			n.CertifyAfter(time.Second)
		}
		n.Do(func() { loaded = 1 })
		n.CertifyAfter(moment)
		term.after(time.Second/2, outcomes{1: expired})
	})
}
