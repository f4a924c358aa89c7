package crew

import (
	"crypto/ed25519"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/lead"
	"keelstone.example/keelstone/proof"
)

// liveSeat is a crew of two real checkers, and a replica that probes them.
type liveSeat struct {
	*simloop.World
	working string
}

const replica = "aggregator-0-0"

func newLiveSeat() *liveSeat {
	s, voter := &liveSeat{World: simloop.New(1, simloop.Options{Shards: 1})}, roster.CertifierName(0)
	keys := map[string]proof.PublicKey{}
	for range 2 {
		n := s.AddChecker(0)
		keys[n.Name] = proof.PublicKey(n.Key)
		s.Add(n.Name, func(env loop.Env) (loop.Handler, error) {
			return check.StartRemote(env, check.Config{Workers: 1}, func() ed25519.PrivateKey { return env.Key })
		})
	}
	var crew *Crew
	env := s.AddStub(voter, func(from roster.Node, m any) {
		if echo, ok := m.(*wire.Echo); ok {
			s.working = crew.Answer(from, echo).Checker
		}
		crew.Handle(from, m)
	}).Env
	crew = Start(env, func() map[string]proof.PublicKey { return keys })
	crew.Follow(check.Brief{Attesting: true}, chain.Block{Header: s.Genesis.Header})
	loop.Every(env, check.ReportEvery, crew.Tick)
	asker := s.AddStub(replica, func(roster.Node, any) {}).Env
	var reach lead.Reach
	loop.Every(asker, lead.PulseEvery, func() {
		asker.Send(voter, &wire.Echo{})
		for _, name := range reach.Pulse(lead.Needs{Checkers: [proof.CommitteeSize]string{s.working}, Spares: s.Roster.ServingCheckers(0)}) {
			asker.Send(name, &wire.Probe{})
		}
	})
	s.Run(5 * time.Second)
	return s
}

func (s *liveSeat) ready(checker string) bool {
	return s.Node(checker).Handler.(*check.Remote).Status().Ready
}

func TestACheckerIsNotReadyWhileItIsCutFromAShardThatIsUp(t *testing.T) {
	s := newLiveSeat()
	s.Hook = func(p *simloop.Packet) { p.Drop = p.From.Name == replica && p.To.Name == s.working }
	if s.Run(5 * time.Second); s.ready(s.working) {
		t.Error("it is ready, though no replica reaches it")
	}
	s.Hook = nil
	if s.Run(time.Second); !s.ready(s.working) {
		t.Error("it is not ready once its links work")
	}
	s.Hook = func(p *simloop.Packet) { p.Drop = p.From.Name == replica }
	if s.RunUntil(10*time.Second, func() bool { return !s.ready(s.working) }) {
		t.Error("it is not ready because its shard is down")
	}
}

func TestACheckerThatStandsByIsNotReadyWhileItIsCutFromTheReplicas(t *testing.T) {
	s := newLiveSeat()
	spare := roster.Except(s.Roster.Checkers(0), s.working)[0].Name
	if s.RunUntil(10*time.Second, func() bool { return !s.ready(spare) }) {
		t.Error("it is not ready, though its links work")
	}
	s.Cut(replica, spare)
	s.Cut(spare, replica)
	if s.Run(20 * time.Second); s.ready(spare) {
		t.Error("it is ready, though it could not take over")
	}
}
