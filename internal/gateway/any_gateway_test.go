package gateway_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

// wantOutcomeAtLast sends a spend that was accepted elsewhere, and lets its deadline pass. It returns the notice.
func wantOutcomeAtLast(t *testing.T, n *gatewaytest.Network, term *terminal, spend proof.Spend, want pb.Outcome) *pb.Acceptance {
	t.Helper()
	quiet := true
	alsoLose(n, func(_, _ string, m any) bool { return isCarried(m) && quiet })
	term.send(spendRequest(1, spend))
	notice := term.after(moment, outcomes{1: accepted})[1]
	n.Do(func() { quiet = false })
	passRounds(n, 4)
	if a := term.after(moment, outcomes{1: want})[1]; !bytes.Equal(a.Proof, n.Prove(spend.StateID())) {
		t.Fatalf("it is %v with the proof %x", want, a.Proof)
	}
	return notice.Acceptance
}

func isCarried(m any) bool {
	_, carried := m.(*wire.Carried)
	return carried
}

// The shard was up all the while, and only this gateway did not hear it.
func TestAGatewayThatHasLongMissedAShardProvesItsAcceptedSpends(t *testing.T) {
	for _, want := range []pb.Outcome{certified, expired} {
		scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
			spend := n.SpendIn(128, 255, "voucher")
			loseShardOne(n, spend.StateID(), false)
			passRounds(n, 30)
			acceptAndDie(n, spend, want == expired)
			passRounds(n, 6)
			wantOutcomeAtLast(t, n, term, spend, want)
		})
	}
}

func TestAGatewayThatHasLongMissedAShardAnswersLookupsOfItsLastSpends(t *testing.T) {
	scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(128, 255, "voucher")
		loseShardOne(n, spend.StateID(), false)
		passRounds(n, 30)
		acceptAndDie(n, spend, false)
		passRounds(n, 6)
		lookup := lookupRequest(1, spend.StateID())
		lookup.MinRound = 31
		term.send(lookup)
		term.after(time.Second/4, outcomes{1: proved})
	})
}

func TestASpendThatWasAcceptedBeforeASplitIsProvedThoughTheNewShardDies(t *testing.T) {
	scenario(t, func(t *testing.T, n *gatewaytest.Network, term *terminal) {
		spend := n.SpendIn(192, 255, "voucher")
		deadline := acceptAndDie(n, spend, false)
		n.Do(func() { n.Shards[1].Down, n.Shards[2].Down = [3]bool{}, [3]bool{true, true, true} })
		n.Split()
		passRounds(n, 5)
		if a := wantOutcomeAtLast(t, n, term, spend, certified); a.Shard != 1 || a.Deadline != deadline {
			t.Fatalf("it is accepted as %v", a)
		}
	})
}

// In short rounds, a deadline can pass before a client has given up on its first gateway.
func TestARepeatAfterItsDeadlineGetsADeadShardsProofOnlyIfItWasCertified(t *testing.T) {
	for want, stalled := range map[pb.Outcome]bool{certified: false, refused: true} {
		scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
			spend := n.SpendIn(128, 255, "voucher")
			acceptAndDie(n, spend, stalled)
			passRounds(n, 12)
			term.send(spendRequest(1, spend))
			term.after(time.Second/4, outcomes{1: want})
		})
	}
}

// pauses leave no quorum to confirm an absence.
var pauses = map[string]func(*gatewaytest.Network){
	"three certifiers are down": func(n *gatewaytest.Network) { loseCertifiersFrom(n, 4) },
	"a round stays locked": func(n *gatewaytest.Network) {
		alsoLose(n, func(_, _ string, m any) bool {
			if a, ok := m.(*wire.PollAnswer); ok {
				a.Unsure = a.Round + 1
			}
			return false
		})
	},
}

func loseCertifiersFrom(n *gatewaytest.Network, first int) {
	alsoLose(n, func(from, _ string, _ any) bool {
		return strings.HasPrefix(from, "certifier-") && from >= roster.CertifierName(first)
	})
}

func TestADeadShardsCertifiedSpendIsProvedWhileRoundsPause(t *testing.T) {
	for name, pause := range pauses {
		for _, rounds := range []int{3, 12} { // before its deadline, and after
			t.Run(fmt.Sprint(name, " after ", rounds), func(t *testing.T) {
				scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
					spend := n.SpendIn(128, 255, "voucher")
					acceptAndDie(n, spend, false)
					passRounds(n, rounds)
					pause(n)
					term.after(10*time.Second, nil)
					if rounds < 10 {
						wantOutcomeAfterSilence(n, term, spend)
					} else {
						term.send(spendRequest(1, spend))
						term.after(time.Second, outcomes{1: certified})
					}
					term.send(lookupRequest(2, proof.Hash{200}), spendRequest(3, n.SpendIn(128, 255, "new")))
					term.after(time.Second, outcomes{2: refused, 3: refused})
				})
			})
		}
	}
}

// wantOutcomeAfterSilence has the seats take a quarter of a second over the proof.
func wantOutcomeAfterSilence(n *gatewaytest.Network, term *terminal, spend proof.Spend) {
	quiet := true
	alsoLose(n, func(from, to string, m any) bool {
		late := isCarried(m) && quiet
		if late {
			time.AfterFunc(time.Second/4, func() { n.Arrive(from, to, m) })
		}
		return late
	})
	term.send(spendRequest(1, spend))
	term.after(moment, nil) // it is out of touch, and so promises no deadline
	n.Do(func() { quiet = false })
	term.after(time.Second/2, outcomes{1: certified})
}

// Another gateway may do better, so its client is not kept waiting.
func TestAGatewayThatCanConfirmNothingEndsASpendThatTheSeatsDoNotProve(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		scenario(t, func(_ *testing.T, n *gatewaytest.Network, term *terminal) {
			spend := n.SpendIn(128, 255, "voucher")
			acceptAndDie(n, spend, stalled)
			passRounds(n, 3)
			alsoLose(n, func(_, _ string, m any) bool { return isCarried(m) })
			term.send(spendRequest(1, spend))
			term.after(moment, outcomes{1: accepted})
			loseCertifiersFrom(n, 4)
			term.after(5*time.Second, outcomes{1: pb.Outcome_OUTCOME_UNKNOWN})
		})
	}
}
