// Package reads serves what is not a spend or a lookup: rounds, handovers, consistency
// proofs, witnesses, audits, status and health. It answers from the gateway's view of the network,
// or fetches from replicas. Nothing here passes through the intake.
package reads

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/ancestry"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/proof"
)

// StatusEvery is how often a gateway tells its peers how it is, and asks for rounds that it lacks.
const StatusEvery = 250 * time.Millisecond

// Config configures a Service.
type Config struct {
	Name    string
	Network *proof.Network
	Roster  func() *roster.Roster
	View    *dispatch.View
	// Send sends a message to a node. It never blocks.
	Send func(to string, m any)
	// Ready and Problem are what Status says of this gateway.
	Ready   func() bool
	Problem func() string
	// HonoursNoToken reports whether the tokens file is missing or broken.
	HonoursNoToken func() bool
	// Symptoms are this gateway's own. If it is nil, nothing is diagnosed.
	Symptoms func() []wire.Symptom
	Log      *slog.Logger
	// Closing ends when the gateway begins to shut down.
	Closing context.Context
}

// Service serves the calls that read.
type Service struct {
	// Ancestry is filled by this service's fetches, and serves every carrier.
	Ancestry *ancestry.Table

	config    Config
	replies   *replies
	witnesses *witnesses
	audits    chan struct{} // holds a token for each running audit

	lost       map[uint16]lostShard
	outdone    atomic.Bool              // see ReviewReach
	leaderless atomic.Pointer[[]uint16] // likewise

	complaints complaints
	diagnosed  diagnosed
}

// New returns a service. Pass it the messages from other nodes with Handle.
func New(config Config) *Service {
	s := &Service{config: config, replies: newReplies(), witnesses: newWitnesses(), audits: make(chan struct{}, access.MaxAudits), lost: map[uint16]lostShard{}}
	s.complaints.byNode = map[string]complaint{}
	s.leaderless.Store(new([]uint16))
	s.Ancestry = ancestry.New(config.Network, config.View.Chain, s.ancestors)
	return s
}

// Handle takes a replica's reply, and reports false if m is some other message.
func (s *Service) Handle(m any) bool {
	switch m := m.(type) {
	case *wire.Rounds:
		s.replies.deliver(m.ID, m)
	case *wire.Consistency:
		s.replies.deliver(m.ID, m)
	case *wire.AuditPage:
		s.replies.deliver(m.ID, m)
	default:
		return false
	}
	return true
}
