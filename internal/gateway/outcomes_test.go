package gateway_test

import (
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

func TestCertifiedConflictAndRepeat(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.Spend("voucher", "bob")
		term.send(spendRequest(1, spend), spendRequest(2, n.Spend("voucher", "eve")), spendRequest(3, spend))
		got := term.after(moment, outcomes{1: accepted, 3: accepted})
		if a := got[1].Acceptance; a.Index != 1 || a.Deadline != 11 || got[3].Acceptance.Deadline != 11 {
			t.Fatalf("accepted as %v and %v", a, got[3].Acceptance)
		}
		n.Certify()
		got = term.after(moment, outcomes{1: certified, 2: conflict, 3: certified})
		if len(got[1].Checkpoint) == 0 || len(got[2].Checkpoint)+len(got[3].Checkpoint) != 0 {
			t.Fatal("a round's checkpoint must come once, with its first proof")
		}
		term.send(spendRequest(4, spend), lookupRequest(5, spend.StateID()))
		term.after(moment, outcomes{4: certified, 5: proved})
	})
}

func TestBadRequestsDoNotFailTheirBatchMates(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		good := n.Spend("good", "bob")
		forged, newer := n.Spend("forged", "bob"), n.Spend("newer", "bob")
		forged[proof.SpendPayloadOffset]++
		newer[0]++
		foreign := proof.SignSpend(chaintest.Hash("another network"), chaintest.Key("owner"), proof.Hash{}, proof.Hash{})
		submits := countSubmits(n)
		term.send(spendRequest(1, forged), spendRequest(2, newer), spendRequest(3, foreign),
			&pb.StreamRequest{Tag: 4, Spend: good[:100]}, &pb.StreamRequest{Tag: 5},
			&pb.StreamRequest{Tag: 6, StateId: good[:31]}, &pb.StreamRequest{Tag: 7, StateId: good[:32], Spend: good[:]},
			spendRequest(8, good))
		got := term.after(moment, outcomes{1: refused, 2: refused, 3: refused, 4: refused, 5: refused, 6: refused, 7: refused, 8: accepted})
		for tag := range uint64(7) {
			wantRefusal(t, got[tag+1], pb.Refusal_REFUSAL_INVALID)
		}
		if _, spends := submits(); spends != 3 {
			t.Fatalf("%d spends reached a shard, want the 3 that are well formed", spends)
		}
	})
}

func TestSpendsAreBatchedByShard(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		submits, want := countSubmits(n), outcomes{}
		for tag := range uint64(100) {
			first := uint8(tag % 2 * 192) // a range that one dispatcher has, however many there are
			term.send(spendRequest(tag, n.SpendIn(first, first+63, tag)))
			want[tag] = accepted
		}
		term.after(moment, want)
		term.after(8*time.Second, nil)
		if messages, spends := submits(); messages != 2 || spends != 100 {
			t.Fatalf("sent %d spends in %d messages, want each once, and one message a shard", spends, messages)
		}
	})
}

func TestNewLeaderGetsWhatIsNotAcceptedAtOnce(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		term.send(spendRequest(1, n.SpendIn(0, 127, "before")), spendRequest(2, n.SpendIn(128, 255, "elsewhere")))
		term.after(moment, outcomes{1: accepted, 2: accepted})
		n.Do(func() { n.Shards[0].Down[0] = true })
		n.Disconnect("aggregator-0-0")
		term.send(spendRequest(3, n.SpendIn(0, 127, "during")))
		term.after(time.Second, nil)

		submits := countSubmits(n)
		n.Elect(0, 2)
		term.after(moment, outcomes{3: accepted})
		if _, spends := submits(); spends != 1 {
			t.Fatalf("sent %d spends, want only the one that was not accepted", spends)
		}
		n.Certify()
		term.after(moment, outcomes{1: certified, 2: certified, 3: certified})
	})
}

func TestSpendCertifiedDuringAnElectionIsProvedByAFollower(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		term.send(spendRequest(1, n.SpendIn(128, 255, "voucher")))
		term.after(moment, outcomes{1: accepted})
		n.Do(func() { n.Shards[1].Down[0] = true })
		n.Certify()
		term.after(5*time.Second, outcomes{1: certified})
	})
}

func TestRangeMoves(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		lose[wire.Submit](n)
		term.send(spendRequest(1, n.SpendIn(192, 255, "voucher")))
		term.after(moment, nil)
		heal(n)
		n.Split()
		if a := term.after(moment, outcomes{1: accepted})[1]; a.Acceptance.Shard != 2 {
			t.Fatalf("accepted as %v, want the new shard", a.Acceptance)
		}
		n.Certify()
		term.after(moment, outcomes{1: certified})
	})
}

func TestLostMessagesAreMadeGood(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		lose[wire.Answers](n)
		term.send(spendRequest(1, n.Spend("voucher", "bob")), lookupRequest(2, proof.Hash{}))
		term.after(time.Second, nil)
		heal(n)
		term.after(2*time.Second, outcomes{1: accepted, 2: proved})

		n.Do(func() {
			n.Lose = func(_, _ string, m any) bool {
				_, status := m.(*wire.Status)
				return !status
			}
		})
		n.Certify()
		term.after(time.Second, nil)
		heal(n)
		term.after(4*time.Second, outcomes{1: certified})
	})
}

func TestRefusals(t *testing.T) {
	for reason, want := range map[wire.Reason]pb.Refusal{
		wire.Overloaded: pb.Refusal_REFUSAL_OVERLOADED, wire.Full: pb.Refusal_REFUSAL_FULL, wire.NoQuorum: pb.Refusal_REFUSAL_NO_QUORUM,
	} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			n.Do(func() { n.Shards[0].Refusing = reason })
			term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")), spendRequest(2, n.SpendIn(128, 255, "elsewhere")))
			a := term.after(moment, outcomes{1: refused, 2: accepted})[1]
			wantRefusal(t, a, want)
			if a.Failure.RetryAfterMs == 0 {
				t.Fatalf("%v does not say when to retry", a.Failure)
			}
		})
	}
}

func TestCertifiedSpendGetsItsProofWhileRoundsArePaused(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(0, 127, "voucher")
		term.send(spendRequest(1, spend))
		term.after(moment, outcomes{1: accepted})
		n.Certify()
		n.Do(func() { n.Shards[0].Refusing = wire.NoQuorum })
		term.after(time.Minute, outcomes{1: certified})
		term.send(spendRequest(2, spend))
		term.after(moment, outcomes{2: certified})
	})
}

func TestNeverRefusedAfterATryThatMayHaveGotThrough(t *testing.T) {
	for _, reason := range []wire.Reason{wire.Overloaded, wire.Full, wire.NoQuorum} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			lose[wire.Submit](n)
			term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
			term.after(moment, nil)
			heal(n)
			n.Do(func() { n.Shards[0].Refusing = reason })
			n.Elect(0, 1)
			term.after(11*time.Second, outcomes{1: unknown})
		})
	}
}

func TestRefusedOnceEveryTryIsRefused(t *testing.T) {
	for _, arrives := range []bool{true, false} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			var firstRefusal func()
			n.Do(func() {
				n.Shards[0].Refusing = wire.Full
				n.Lose = func(from, to string, m any) bool {
					if _, is := m.(*wire.Answers); !is || firstRefusal != nil {
						return false
					}
					firstRefusal = func() { n.Arrive(from, to, m) }
					return true
				}
			})
			term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
			term.after(3*time.Second, nil) // later tries are refused meanwhile
			if arrives {
				firstRefusal()
				term.after(time.Second, outcomes{1: refused})
			} else {
				term.after(8*time.Second, outcomes{1: unknown})
			}
		})
	}
}

func TestShardWithoutALeader(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		n.Do(func() { n.Shards[1].Down = [3]bool{true, true, true} })
		term.send(spendRequest(1, n.SpendIn(128, 255, "sent into the void")))
		term.after(2*time.Second, nil)
		term.send(spendRequest(2, n.SpendIn(128, 255, "never sent")))
		got := term.after(4*time.Second, outcomes{1: unknown, 2: refused})
		wantRefusal(t, got[2], pb.Refusal_REFUSAL_NO_QUORUM)

		term.send(spendRequest(3, n.SpendIn(128, 255, "late")), lookupRequest(4, proof.Hash{255}), spendRequest(5, n.SpendIn(0, 127, "elsewhere")))
		term.after(moment, outcomes{3: refused, 4: refused, 5: accepted})
	})
}

func TestExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		down   [3]bool
		proven bool
	}{
		"the leader proves it": {proven: true},
		"a follower proves it": {[3]bool{true, true, false}, true},
		"the shard is down":    {[3]bool{true, true, true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
				term.send(spendRequest(1, n.SpendIn(128, 255, "voucher")))
				deadline := term.after(moment, outcomes{1: accepted})[1].Acceptance.Deadline
				n.Do(func() { n.Shards[1].Stalled, n.Shards[1].Down = true, test.down })
				for round := uint64(2); round < deadline; round++ {
					n.Certify()
					term.after(time.Second, nil)
				}
				n.Certify()
				a := term.after(500*time.Millisecond, outcomes{1: expired})[1]
				hasProof, hasCut := len(a.Proof) > 0, len(a.Failure.GetCut()) > 0
				if hasProof != test.proven || hasCut == test.proven || a.AsOfRound != deadline || a.Acceptance.GetDeadline() != deadline {
					t.Fatalf("expired as %v", a)
				}
			})
		})
	}
}

func TestLookupForAFutureRoundWaitsAlone(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		next, far := lookupRequest(1, proof.Hash{}), lookupRequest(2, proof.Hash{})
		next.MinRound, far.MinRound = 2, 1<<63
		term.send(next, far, lookupRequest(3, proof.Hash{}))
		term.after(moment, outcomes{3: proved})
		n.Certify()
		if a := term.after(moment, outcomes{1: proved})[1]; a.AsOfRound != 2 {
			t.Fatalf("proved as of round %d, want 2", a.AsOfRound)
		}
		term.after(6*time.Second, outcomes{2: refused})
	})
}

func TestForgedRoundIsNeverServed(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		n.Do(func() { n.Chain.Keys = chaintest.NewKeys("impostors") })
		n.Certify()
		term.send(lookupRequest(1, proof.Hash{}))
		term.after(6*time.Second, outcomes{1: refused})
	})
}

func TestSlowShardGetsNoMoreThanItAnswers(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		const window, offered = 1 << 13, 1 << 14
		sent, silent := 0, true
		n.Do(func() {
			n.Lose = func(_, _ string, m any) bool {
				lookup, ok := m.(*wire.Lookup)
				if ok && silent {
					sent += len(lookup.Tags)
				}
				return ok && silent
			}
		})
		want := outcomes{}
		for tag := uint64(0); tag < offered; {
			var batch []*pb.StreamRequest
			for ; len(batch) < 1024; tag++ {
				batch, want[tag] = append(batch, lookupRequest(tag, proof.Hash{})), proved
			}
			term.send(batch...)
		}
		term.after(1600*time.Millisecond, nil)
		term.send(lookupRequest(offered, proof.Hash{}), lookupRequest(offered+1, proof.Hash{255}))
		wantRefusal(t, term.after(moment, outcomes{offered: refused})[offered], pb.Refusal_REFUSAL_OVERLOADED)
		n.Do(func() {
			silent = false
			if sent != window+1 {
				t.Errorf("sent %d lookups unanswered, want a window to one shard and one to the other", sent)
			}
		})
		want[offered+1] = proved
		term.after(2500*time.Millisecond, want)
	})
}

// A stalled leader holds each try for a while, so one is nearly always out.
func TestASpendThatIsOnlyEverSentRoundIsRefused(t *testing.T) {
	for _, held := range []time.Duration{0, flow.PutOffFor, flow.PutOffFor + 200*time.Millisecond} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			n.Do(func() {
				n.Lose = func(from, to string, m any) bool {
					submit, is := m.(*wire.Submit)
					if is {
						again := &wire.Answers{Bulk: wire.Bulk{Data: wire.AppendAnswer(nil, submit.Tags[0], wire.Again, nil)}}
						time.AfterFunc(held, func() { n.Arrive(to, from, again) })
					}
					return is
				}
			})
			term.send(spendRequest(1, n.SpendIn(0, 127, "voucher")))
			term.after(8*time.Second, nil)
			wantRefusal(t, term.after(3*time.Second, outcomes{1: refused})[1], pb.Refusal_REFUSAL_NO_QUORUM)
		})
	}
}
