package gateway_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// acceptInShardOne returns a spend that shard 1 has accepted, as request 1.
func acceptInShardOne(n *gatewaytest.Network, term *terminal) proof.Spend {
	spend := n.SpendIn(128, 255, "voucher")
	term.send(spendRequest(1, spend))
	term.after(moment, outcomes{1: accepted})
	return spend
}

// logElsewhere has shard 1 accept some spend by way of another gateway.
func logElsewhere(n *gatewaytest.Network) {
	n.Do(func() {
		s := n.Shards[1]
		at := proof.Position{Term: s.Term, Index: uint64(len(s.Log) + 1)}
		s.Log = append(s.Log, &gatewaytest.Entry{Position: at, Deadline: n.Chain.Latest().Header.Round + 10})
	})
}

func passRounds(n *gatewaytest.Network, rounds int) {
	for range rounds {
		n.CertifyAfter(time.Second)
	}
}

// alsoLose adds to what the network loses.
func alsoLose(n *gatewaytest.Network, more func(from, to string, m any) bool) {
	n.Do(func() {
		before := n.Lose
		n.Lose = func(from, to string, m any) bool { return before(from, to, m) || more(from, to, m) }
	})
}

// The gateway has the state's proof because it took a rival of the accepted spend.
func TestACarriedProofIsNotCalledNotPendingBeforeTheShardsLastDeadline(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		id := proof.Hash{200}
		logElsewhere(n)
		loseShardOne(n, id, true)
		passRounds(n, 9)
		term.send(lookupRequest(1, id))
		term.after(time.Second, outcomes{1: refused})
		term.send(lookupRequest(2, id))
		term.after(time.Second/4, nil)
		n.Certify()
		if term.after(time.Second/4, outcomes{2: proved})[2].Pending {
			t.Fatal("the state is pending after the last deadline")
		}
	})
}

// A state has a second entry only once its first has expired, so that one's deadline is ten rounds later.
func TestAnExpiryIsConfirmedAtOnceUnlessTheStateMayHaveBeenLoggedAgain(t *testing.T) {
	for want, loggedIn := range map[pb.Outcome]int{proved: 9, refused: 10} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			spend := acceptInShardOne(n, term)
			id := spend.StateID()
			loseShardOne(n, id, true)
			passRounds(n, loggedIn)
			logElsewhere(n)
			passRounds(n, 10-loggedIn)
			term.after(time.Second/4, outcomes{1: expired})
			term.send(lookupRequest(2, id))
			if term.after(time.Second, outcomes{2: want})[2].Pending {
				t.Fatal("the state is pending")
			}
		})
	}
}

func TestAPollThatWaitsForAnExpiryGoesByTheSeatsMarksToo(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := acceptInShardOne(n, term)
		id := spend.StateID()
		loseShardOne(n, id, true)
		passRounds(n, 9)
		term.send(lookupRequest(2, id))
		term.after(moment, nil)
		logElsewhere(n)
		n.Do(func() { n.Shards[1].Log[1].Deadline++ }) // as if a leader had applied the next round before the gateway
		n.Certify()
		term.after(time.Second, outcomes{1: expired, 2: refused})
	})
}

// The gateway loses touch while the shard is down, and so ends the spend's first request.
func TestAGatewayRemembersAnAcceptedSpendThatItEndedWithNoProof(t *testing.T) {
	for name, rounds := range map[string]int{"a retry before the deadline": 4, "a retry after it": 12} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
				spend := acceptInShardOne(n, term)
				id := spend.StateID()
				loseShardOne(n, id, true)
				lose[wire.PollAnswer](n)
				term.after(6*time.Second, outcomes{1: unknown})
				loseShardOne(n, id, true)
				passRounds(n, rounds)

				term.send(lookupRequest(2, id))
				if a := term.after(time.Second/4, outcomes{2: proved})[2]; a.Pending != (rounds < 10) {
					t.Fatalf("pending is %v as of round %d", a.Pending, a.AsOfRound)
				}
				term.send(spendRequest(3, spend))
				if rounds < 10 {
					term.after(time.Second/4, outcomes{3: accepted})
					passRounds(n, 10-rounds)
				}
				if a := term.after(time.Second/4, outcomes{3: expired})[3]; !bytes.Equal(a.Proof, n.Prove(id)) {
					t.Fatalf("it expires with the proof %x", a.Proof)
				}
				term.send(spendRequest(4, spend)) // its client now means it to be logged again
				term.after(time.Second/4, outcomes{4: refused})
			})
		})
	}
}

// The replica has no leader, and lacks the entries for the next round.
func TestAReplicaThatIsBehindHidesNoCarriedProof(t *testing.T) {
	for name, lookup := range map[string]bool{"a lookup": true, "a retry": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
				first := openTerminal(t, n, "")
				spend := acceptInShardOne(n, first)
				first.conn.Close()
				loseShardOne(n, spend.StateID(), false)
				n.Elect(1, gatewaytest.NoLeader)
				n.Do(func() { n.Shards[1].Down[2] = false })
				alsoLose(n, func(from, _ string, m any) bool {
					if status, ok := m.(*wire.Status); ok && strings.HasPrefix(from, "aggregator-1-") {
						status.Round = 0
					}
					return false
				})
				passRounds(n, 5)
				request, want := spendRequest(2, spend), certified
				if lookup {
					request, want = lookupRequest(2, spend.StateID()), proved
				}
				term.send(request)
				if a := term.after(time.Second/2, outcomes{2: want})[2]; !bytes.Equal(a.Proof, n.Prove(spend.StateID())) {
					t.Fatalf("the answer is %v", a)
				}
			})
		})
	}
}

// The replica lacks an entry, so it stays at the round in which the spend was certified.
func TestALoneReplicaThatIsBehindIsAskedForSpentStates(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(128, 255, "voucher")
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		n.Certify()
		term.after(time.Second/2, outcomes{1: certified})
		n.Elect(1, gatewaytest.NoLeader)
		old := map[proof.Hash][]byte{spend.StateID(): n.Prove(spend.StateID()), {200}: n.Prove(proof.Hash{200})}
		var stuck proof.Checkpoint
		n.Do(func() {
			stuck, n.Shards[1].Down = n.Chain.Latest().Checkpoint(), [3]bool{true, true, false}
			n.Lose = func(from, to string, message any) bool {
				if m, ok := message.(*wire.Status); ok && from == "aggregator-1-2" {
					m.Round = stuck.Round
				}
				m, lookup := message.(*wire.Lookup)
				if lookup && m.MinRound <= stuck.Round {
					answers := &wire.Answers{Checkpoint: &stuck, LogEnd: 1}
					for i, tag := range m.Tags {
						answers.Data = wire.AppendAnswer(answers.Data, tag, wire.Proof, old[proof.Hash(m.Data[i*proof.HashSize:])])
					}
					time.AfterFunc(time.Millisecond, func() { n.Arrive(to, from, answers) })
				}
				return lookup
			}
		})
		passRounds(n, 6)
		newer := lookupRequest(3, spend.StateID())
		newer.MinRound = stuck.Round + 1
		term.send(lookupRequest(2, spend.StateID()), newer, lookupRequest(4, proof.Hash{200}))
		term.after(moment, outcomes{2: proved})
		term.after(6*time.Second, outcomes{3: refused, 4: refused})
	})
}

// A proxy has given the lookup that confirms an expiry to a gateway that never saw the spend.
func TestAnyGatewayConfirmsAnExpiryThatTheSeatsHaveProved(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		id := proof.Hash{200}
		logElsewhere(n)
		loseShardOne(n, id, true)
		passRounds(n, 10)
		confirming := lookupRequest(1, id)
		n.Do(func() { confirming.MinRound = n.Shards[1].Log[0].Deadline })
		term.send(confirming)
		term.after(time.Second/4, outcomes{1: proved})
	})
}

// The shard has come back in between, and may have taken the spend again from another gateway.
func TestALateRetryIsNotToldExpiredIfItsSpendMayBeLoggedAgain(t *testing.T) {
	for name, seatsCarry := range map[string]bool{"with a proof": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
				spend := acceptInShardOne(n, term)
				loseShardOne(n, spend.StateID(), true)
				lose[wire.PollAnswer](n)
				term.after(6*time.Second, outcomes{1: unknown})
				loseShardOne(n, spend.StateID(), true)
				alsoLose(n, func(_, _ string, m any) bool {
					_, carried := m.(*wire.Carried)
					return carried && !seatsCarry
				})
				passRounds(n, 11)
				logElsewhere(n)
				passRounds(n, 1)
				term.send(spendRequest(2, spend))
				term.after(2*time.Second, outcomes{2: unknown})
			})
		})
	}
}

// acceptAndDie has shard 1 accept a spend by way of a gateway that is then lost, and die. It returns the deadline.
func acceptAndDie(n *gatewaytest.Network, spend proof.Spend, stalled bool) (deadline uint64) {
	logElsewhere(n)
	n.Do(func() {
		entry := n.Shards[1].Log[0]
		entry.Spend, _ = proof.ParseSignedSpend(spend[:])
		deadline = entry.Deadline
	})
	loseShardOne(n, spend.StateID(), stalled)
	return deadline
}

func TestASpendWhoseShardAndGatewayAreLostGetsItsOutcomeAtAnother(t *testing.T) {
	for _, want := range []pb.Outcome{certified, expired} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			spend := n.SpendIn(128, 255, "voucher")
			deadline, forged := acceptAndDie(n, spend, want == expired), spend
			forged[len(forged)-1]++
			passRounds(n, 6)
			answering := false
			alsoLose(n, func(_, _ string, m any) bool {
				_, carried := m.(*wire.Carried)
				return carried && !answering
			})
			term.send(spendRequest(1, forged), spendRequest(2, spend))
			if a := term.after(moment, outcomes{1: refused, 2: accepted})[2]; a.Acceptance.Deadline != deadline {
				t.Fatalf("it is accepted as %v", a.Acceptance)
			}
			n.Do(func() { answering = true })
			passRounds(n, 4)
			if a := term.after(moment, outcomes{2: want})[2]; !bytes.Equal(a.Proof, n.Prove(spend.StateID())) {
				t.Fatalf("it is %v with the proof %x", want, a.Proof)
			}
		})
	}
}

func TestTwoSeatsCannotHaveASpendCalledAccepted(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(128, 255, "voucher")
		acceptAndDie(n, spend, true)
		passRounds(n, 6)
		alsoLose(n, func(from, _ string, m any) bool {
			if traced, ok := m.(*wire.Traced); ok && from > "certifier-1" {
				traced.Data = nil
			} else if ok {
				traced.Data = bytes.Repeat(traced.Data, 3)
			}
			return false
		})
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: refused})
	})
}

// The gateway knows nothing of the state. One seat has its step and has missed the last round, and another answers only once it hears that.
func TestAProofIsPassedFromSeatToSeat(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(128, 255, "voucher")
		id := spend.StateID()
		acceptAndDie(n, spend, true)
		carried := recordOf(n, id)
		n.Do(func() {
			n.Lose = func(from, to string, m any) bool {
				carry, ok := m.(*wire.Carry)
				if !ok {
					return false
				}
				start := wire.AppendBranch(nil, id, branch.NewDescent(proof.Standard, id, carry.Roots[id[0]]).Bytes())
				if to == "certifier-0" && carry.Since == 0 {
					go n.Arrive(to, from, &wire.Carried{Round: carry.Round, Data: start})
				} else if to == "certifier-1" && bytes.Equal(carry.Data, start) {
					go n.Arrive(to, from, &wire.Carried{Round: carry.Round, Data: carried})
				}
				return false
			}
		})
		passRounds(n, 10)
		confirming := lookupRequest(1, id)
		n.Do(func() { confirming.MinRound = n.Shards[1].Log[0].Deadline })
		term.send(confirming)
		term.after(time.Second/4, outcomes{1: proved})
	})
}
