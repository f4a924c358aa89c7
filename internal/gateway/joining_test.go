package gateway_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// work is what the shards have been asked to do.
type work struct{ spends, lookups, owed int }

// countWork returns a function that checks the work since it was last called.
func countWork(t *testing.T, n *gatewaytest.Network) func(want work) {
	var done work
	n.Do(func() {
		n.Lose = func(_, _ string, m any) bool {
			switch m := m.(type) {
			case *wire.Submit:
				done.spends += len(m.Tags)
			case *wire.Lookup:
				if m.Owed {
					done.owed += len(m.Tags)
				} else {
					done.lookups += len(m.Tags)
				}
			}
			return false
		}
	})
	return func(want work) {
		t.Helper()
		var got work
		n.Do(func() { got, done = done, work{} })
		if got != want {
			t.Fatalf("the shards were given %+v, want %+v", got, want)
		}
	}
}

func submitOnly(t *testing.T, n *gatewaytest.Network, spend proof.Spend, want string) {
	t.Helper()
	_, body := post(t, &http.Transport{DialContext: n.Dial}, base+"Spend", "", spendJSON(spend, `,"return_accepted":true`))
	if !strings.Contains(body, want) {
		t.Fatalf("got %s, want %s", body, want)
	}
}

func TestRetriesAndPollsCostTheShardNothing(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend, given := n.Spend("voucher", "bob"), countWork(t, n)
		term.send(spendRequest(1, spend), spendRequest(2, spend))
		term.after(moment, outcomes{1: accepted, 2: accepted})
		term.conn.Close() // those who joined do not depend on the first

		other, notices, finals := openTerminal(t, n, ""), outcomes{}, outcomes{}
		for tag := uint64(0); tag < 100; tag += 2 {
			other.send(spendRequest(tag, spend), lookupRequest(tag+1, spend.StateID()))
			notices[tag], finals[tag], finals[tag+1] = accepted, certified, proved
		}
		other.after(moment, notices)
		n.Certify()
		if a := other.after(moment, finals)[1]; a.AsOfRound != 2 || a.Pending {
			t.Fatalf("a poll got %v", a)
		}
		given(work{spends: 1})
	})
}

func TestOnlyTheSameSpendJoins(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend, given := n.Spend("voucher", "bob"), countWork(t, n)
		forged := spend
		forged[proof.SpendSize-1]++
		term.send(spendRequest(1, forged), lookupRequest(2, spend.StateID()), spendRequest(3, spend))
		term.after(moment, outcomes{1: refused, 2: proved, 3: accepted})
		given(work{spends: 2, lookups: 1})

		term.send(spendRequest(4, forged), spendRequest(5, spend))
		term.after(moment, outcomes{4: refused, 5: accepted})
		given(work{spends: 1})
	})
}

func TestALookupSaysThatAStateIsPending(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.Spend("voucher", "bob")
		submitOnly(t, n, spend, "OUTCOME_ACCEPTED")
		given := countWork(t, n)
		term.send(lookupRequest(1, spend.StateID()), lookupRequest(2, proof.Hash{}))
		if term.after(time.Second, outcomes{2: proved})[2].Pending {
			t.Fatal("a state with no spend is pending")
		}
		if !term.after(2*moment, outcomes{1: proved})[1].Pending {
			t.Fatal("a poll that outwaited its round is not told that the state is pending")
		}
		given(work{lookups: 1, owed: 1})

		_, body := post(t, &http.Transport{DialContext: n.Dial}, base+"Lookup", "", `{"state_id":"`+spend.StateID().String()+`"}`)
		if !strings.Contains(body, "OUTCOME_UNSPENT") || !strings.Contains(body, `"pending":true`) {
			t.Fatalf("a single call got %s", body)
		}
	})
}

func TestAPollIsNotGivenAnOlderRoundThanItAsksFor(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.Spend("voucher", "bob")
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		poll := lookupRequest(2, spend.StateID())
		poll.MinRound = 3
		term.send(poll)
		term.after(moment, nil)
		n.Certify()
		term.after(moment, outcomes{1: certified})
		n.Certify()
		term.after(moment, outcomes{2: proved})
	})
}

func TestAClientThatComesBackIsAnsweredInAnOverload(t *testing.T) {
	for name, test := range map[string]struct {
		beforeRound time.Duration
	}{"its proof came while it was away": {0}, "its round came late": {3 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
				spend := n.Spend("voucher", "bob")
				submitOnly(t, n, spend, "OUTCOME_ACCEPTED")
				term.after(moment+test.beforeRound, nil)
				n.Certify()
				term.after(moment, nil)
				given := countWork(t, n)
				submitOnly(t, n, spend, "OUTCOME_CERTIFIED")
				given(work{owed: 1}) // which a leader does not shed, as it would the spend
			})
		})
	}
}

func TestASpendThatExpiredUnseenIsLoggedAfresh(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(0, 127, "voucher")
		n.Do(func() { n.Shards[0].Stalled = true })
		submitOnly(t, n, spend, "OUTCOME_ACCEPTED")
		for range 10 {
			term.after(time.Second, nil)
			n.Certify()
		}
		term.send(spendRequest(1, spend))
		if a := term.after(moment, outcomes{1: accepted})[1]; a.Acceptance.Deadline != 21 {
			t.Fatalf("accepted as %v", a.Acceptance)
		}
	})
}

// Rounds pause while shard 0 is lost, so its restart passes an entry before that entry's deadline.
func TestASpendThatWasLostWithItsLogCanBeSentAgain(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(0, 127, "voucher")
		submitOnly(t, n, spend, "OUTCOME_ACCEPTED")
		n.Restart(0)
		for range 12 {
			term.after(time.Second, nil)
			n.Certify()
		}
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		n.Certify()
		term.after(moment, outcomes{1: certified})
	})
}

func TestAChangeOfLeaderResendsNothingAcceptedAndDelaysNoProof(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		notices, finals := outcomes{}, outcomes{}
		for tag := range uint64(50) {
			term.send(spendRequest(tag, n.SpendIn(0, 0, tag)))
			notices[tag], finals[tag] = accepted, certified
		}
		term.after(moment, notices)
		given := countWork(t, n)
		n.Elect(0, 1)
		term.after(time.Millisecond, nil)
		n.Elect(0, 2)
		term.after(time.Millisecond, nil)
		given(work{})
		n.Certify()
		term.after(0, finals)
		given(work{owed: 50})
	})
}

func TestARefusalFromALeaderThatHasStoodDownIsNotPassedOn(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		var refusal func()
		n.Do(func() {
			n.Shards[0].Refusing = wire.Overloaded
			n.Lose = func(from, to string, m any) bool {
				_, is := m.(*wire.Answers)
				if is {
					refusal = func() { n.Arrive(from, to, m) }
				}
				return is
			}
		})
		term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
		term.after(moment, nil)
		heal(n)
		n.Elect(0, gatewaytest.NoLeader)
		term.after(time.Millisecond, nil)
		refusal()
		term.after(time.Millisecond, nil)
		n.Do(func() { n.Shards[0].Refusing = 0 })
		n.Elect(0, 1)
		term.after(0, outcomes{1: accepted})
	})
}

// While the refusal is on its way, the spend may be certified through another gateway.
func TestARetryIsNotToldNotLoggedFromALookBeforeItCame(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		var refusal func()
		n.Do(func() {
			n.Shards[0].Refusing = wire.Full
			n.Lose = func(from, to string, m any) bool {
				_, is := m.(*wire.Answers)
				if is {
					refusal = func() { n.Arrive(from, to, m) }
				}
				return is
			}
		})
		spend := n.SpendIn(0, 127, "voucher")
		term.send(spendRequest(1, spend), spendRequest(2, spend))
		term.after(moment, nil)
		term.send(spendRequest(3, spend))
		term.after(moment, nil)
		heal(n)
		refusal()
		for tag, a := range term.after(moment, outcomes{1: refused, 2: refused, 3: refused}) {
			if wantRefusal(t, a, pb.Refusal_REFUSAL_FULL); a.Failure.NotLogged != (tag < 3) {
				t.Errorf("tag %d: not_logged is %v", tag, a.Failure.NotLogged)
			}
		}
	})
}

func TestABadLinkToOneLeaderHoldsUpNoOtherShard(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		n.Do(func() { n.Lose = func(_, to string, _ any) bool { return to == "aggregator-0-0" } })
		stuck := n.SpendIn(0, 0, "stuck")
		for range 20 { // more than a window
			var batch []*pb.StreamRequest
			for range 1000 {
				stuck[proof.SpendPayloadOffset+len(batch)%32]++
				batch = append(batch, spendRequest(0, stuck))
			}
			for part := range slices.Chunk(batch, 250) {
				term.send(part...)
			}
		}
		other := openTerminal(t, n, "")
		for tag := range uint64(5) {
			other.send(spendRequest(tag, n.SpendIn(128, 255, tag)))
			other.after(2*time.Millisecond, outcomes{tag: accepted})
			n.Disconnect("aggregator-0-0")
			n.Certify()
			other.after(0, outcomes{tag: certified})
			other.after(time.Second, nil)
		}
	})
}

// A request's tag is its serial number, its try (0 for a probe) and its slot, so a replica can guess them.
func TestAnAnswerToAQuestionThatWasNeverAskedIsIgnored(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		const tryBits, nextRequest = 0xff << 24, 1<<32 + 1
		spend := n.Spend("voucher", "bob")
		term.send(lookupRequest(1, spend.StateID()))
		absent := term.after(moment, outcomes{1: pb.Outcome_OUTCOME_PROOF})[1].Proof
		var gateway, leader string
		var tag uint64
		n.Do(func() {
			n.Lose = func(from, to string, m any) bool {
				submit, is := m.(*wire.Submit)
				if is {
					gateway, leader, tag = from, to, submit.Tags[0]
				}
				return is
			}
		})
		term.send(spendRequest(2, spend), spendRequest(3, spend)) // the second joins the first
		term.after(moment, outcomes{})

		stray := new(wire.Answers)
		n.Do(func() {
			stray.Checkpoint = new(n.Chain.Latest().Checkpoint())
			stray.Data = wire.AppendAnswer(nil, tag&^tryBits, wire.Proof, absent) // read as a probe's, it says "expired"
			stray.Data = wire.AppendAnswer(stray.Data, tag+nextRequest, wire.Refused, []byte{byte(wire.Invalid)})
			stray.Data = wire.AppendAnswer(stray.Data, tag+nextRequest, wire.Accepted, wire.AcceptedBody(proof.Position{Term: 1, Index: 9}, 99))
		})
		n.Arrive(leader, gateway, stray)
		term.after(moment, outcomes{})

		heal(n)
		n.Elect(0, 1)
		n.Elect(1, 1)
		term.after(time.Second, outcomes{2: accepted, 3: accepted})
	})
}
