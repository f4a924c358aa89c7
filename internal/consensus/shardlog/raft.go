package shardlog

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/proof"
)

// A leader's timers, in ticks. Only a leader is ticked: a follower's Raft node
// would campaign by a random source of its own.
const (
	heartbeatTicks = 2
	quorumTicks    = 16 // it steps down after a whole such period without a majority
)

// forcedVote is the context that makes Raft vote although it knows a leader.
const forcedVote = "CampaignTransfer"

func (l *Log) storage() storage { return storage{l.wal, &l.withheld, len(l.names)} }

// rebuild replaces the Raft node with a follower that knows no leader, and
// whose commit index is the mark. A leader's may be higher, and the next leader
// is free to replace the entries in between.
func (l *Log) rebuild() {
	l.stopLeading()
	l.election.campaign = nil
	l.leader, l.commit = nobody, l.Marked().Index
	l.mark(l.commit)
	node, err := raft.NewRawNode(&raft.Config{
		ID: raftID(l.self), Storage: l.storage(), Applied: l.commit, Logger: raftLogger,
		ElectionTick: quorumTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: maxRunBytes, MaxInflightMsgs: maxRuns,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
	})
	if err != nil {
		panic(err) // it only panics itself
	}
	l.node = node
}

// step gives Raft a message. Only an unknown sender or type could make it fail.
func (l *Log) step(m *pb.Message) {
	if err := l.node.Step(m); err != nil {
		panic(fmt.Sprintf("shardlog: Raft refused a %v: %v", m.GetType(), err))
	}
}

// deliver gives Raft a peer's message. A leader that it would depose steps down first.
func (l *Log) deliver(m *pb.Message) {
	if m.GetTerm() > l.wal.Term() && m.GetType() != pb.MsgPreVote {
		l.noteLaterTerm()
		if l.leading != nil {
			l.stepDown("a peer is in a later term")
		}
	}
	l.step(m)
	l.drain()
}

// drain carries out all that Raft asks for. It follows every call into Raft.
func (l *Log) drain() {
	for l.node.HasReady() {
		ready := l.node.Ready()
		if ready.HardState != nil {
			l.wal.RaiseTerm(ready.GetTerm())
			l.commit = ready.GetCommit()
		}
		for _, e := range ready.Entries {
			l.store(proof.Position{Term: e.GetTerm(), Index: e.GetIndex()})
		}
		if ready.SoftState != nil && !l.changeRole(ready.SoftState) {
			return
		}
		for _, m := range ready.Messages {
			l.route(m)
		}
		if l.leading != nil {
			l.requestMark()
		} else {
			l.mark(l.commit)
		}
	}
	l.incoming = wal.Entry{}
}

// store appends the entry that Raft took: the one on offer, or a new leader's own empty one.
func (l *Log) store(p proof.Position) {
	switch {
	case l.incoming.Position == p:
		l.wal.Append(l.incoming)
	case l.incoming.Index == 0 && l.election.won(p.Term):
		l.wal.Append(wal.Entry{Position: p, Vouched: true}.LinkedTo(l.wal.Link(p.Index - 1)))
	default:
		panic(fmt.Sprintf("shardlog: Raft took entry %v, which was not on offer", p))
	}
}

// changeRole follows a change in Raft's role, and reports whether the node was kept.
func (l *Log) changeRole(state *raft.SoftState) bool {
	if l.leader = replicaOf(state.Lead); l.leader != nobody {
		l.election.clashes = 0
	}
	switch leads := state.RaftState == raft.StateLeader; {
	case leads && l.leading == nil:
		l.startLeading()
	case !leads && l.leading != nil:
		l.stepDown("a majority of the shard is silent")
		return false
	case state.RaftState == raft.StateFollower && l.election.campaign != nil && l.election.campaign.mandate != nil:
		l.election.campaign = nil
		l.campaignAfter(l.jittered(asideTime))
	}
	return true
}

func (l *Log) route(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgStorageAppend, pb.MsgStorageApply:
		for _, response := range m.GetResponses() {
			l.route(response)
		}
	case pb.MsgStorageAppendResp, pb.MsgStorageApplyResp:
		l.step(m)
	case pb.MsgApp:
		l.queueAppend(m)
	case pb.MsgAppResp, pb.MsgVoteResp:
		if m.GetReject() {
			l.signal(m)
		} else {
			l.holdUntilSynced(m)
		}
	default:
		l.signal(m)
	}
}

// signal sends a Raft message other than an append, adding what Raft does not know.
func (l *Log) signal(m *pb.Message) {
	to, s := replicaOf(m.GetTo()), signalOf(m)
	if to == l.self {
		return // its own pre-vote, which the campaign has counted
	}
	switch s.Type {
	case pb.MsgHeartbeat:
		s.Mark, s.Hint, s.Mandate = l.Marked().Index, l.leading.confirmations.serial, l.leading.mandate
	case pb.MsgHeartbeatResp:
		s.Hint, s.Mark = l.echo, l.Marked().Index
	case pb.MsgAppResp:
		s.Ack = l.signAck(s)
	case pb.MsgVote:
		s.Mandate = l.election.campaign.mandate
		l.election.campaign.request = s
	case pb.MsgSnap:
		base := m.GetSnapshot().GetMetadata()
		s.LogTerm, s.Index = base.GetTerm(), base.GetIndex()
		l.leading.copyingUntil[to] = l.env.Elapsed() + copyingTime
		l.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure) // so that it is offered again at the next heartbeat
	}
	l.env.Send(l.names[to], s)
}

func (l *Log) onSignal(peer int, s *Signal) {
	if s.Term == 0 || s.Term > l.ceiling() || !l.authorised(peer, s) {
		return // to Raft, a message of term zero is a local one
	}
	m := s.message(peer, l.self)
	switch s.Type {
	case pb.MsgHeartbeat:
		l.echo = s.Hint
		l.fromLeader(m, s.Mark)
	case pb.MsgHeartbeatResp, pb.MsgAppResp:
		if l.leading == nil || s.Term != l.wal.Term() || l.heardFollower(peer, s) {
			l.deliver(m)
		}
	case pb.MsgSnap:
		l.onSnapshot(peer, s, m)
	case pb.MsgPreVote:
		l.onPreVote(peer, s, m)
	case pb.MsgPreVoteResp:
		l.onPreVoteAnswer(peer, s, m)
	case pb.MsgVote:
		l.onVote(peer, s, m)
	case pb.MsgVoteResp:
		l.deliver(m)
	case pb.MsgTimeoutNow:
		if peer == l.leader && s.Term == l.wal.Term() {
			l.takeOver()
		}
	}
}

func (l *Log) onAppend(peer int, a *Append) {
	possibleTerms := a.Term != 0 && a.Term <= l.ceiling() && a.AfterTerm <= a.Term
	possibleIndex := a.After != math.MaxUint64 && (a.AfterTerm != 0 || a.After == 0) // only an empty log has no term
	if !possibleTerms || !possibleIndex {
		return
	}
	var e wal.Entry
	if a.EntryTerm != 0 {
		e = wal.Entry{Position: proof.Position{Term: a.EntryTerm, Index: a.After + 1}, Data: a.Data, Sum: a.Sum}
		unlinkable := e.Term < a.Term && a.Previous.IsZero()
		if e.Term < a.AfterTerm || e.Term > a.Term || a.Unlinked && !unlinkable || !l.canStore(e) {
			return
		}
		if !a.Unlinked {
			e = e.LinkedTo(a.Previous)
		}
	}
	if a.Term >= l.wal.Term() && (!l.mandated(peer, a.Term) || !l.linksUp(peer, a, e)) {
		return
	}
	m := a.message(peer, l.self)
	m.Commit = new(l.Marked().Index)
	e.Vouched = l.vouchesFor(peer, e)
	l.incoming = e
	l.fromLeader(m, a.Mark)
	l.markProved()
}

// canStore reports whether Raft may be offered e. One that contradicts the
// marked prefix comes from a deposed leader that this replica's disk forgot.
func (l *Log) canStore(e wal.Entry) bool {
	if held, ok := l.wal.At(e.Index); ok && e.Index <= l.Marked().Index && held != e.Position {
		return false
	}
	return l.wal.Backlog() < maxBacklog
}

// onSnapshot hears that the leader's log starts after s. Raft would take that for marked, so it
// is told only if it is. A log that merely holds it answers as it would an empty append there.
func (l *Log) onSnapshot(peer int, s *Signal, m *pb.Message) {
	switch base := s.position(); {
	case base.Index > l.wal.Base().Index && !l.wal.Contains(base):
		l.wal.GiveUpHidden()
		l.behind(base)
	case base.Index <= l.Marked().Index:
		m.Snapshot = l.storage().snapshotAt(base)
		l.deliver(m)
	default:
		l.deliver((&Append{Term: s.Term, AfterTerm: base.Term, After: base.Index}).message(peer, l.self))
	}
}
