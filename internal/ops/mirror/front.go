package mirror

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/release"
	"keelstone.example/keelstone/proof"
)

const (
	announceEvery = 250 * time.Millisecond
	maxQuestions  = 4096 // that wait for a worker
	// servedFile shows that the folder has served before, so that missing tokens have been lost.
	servedFile = "has-served"
)

// Front serves a mirror to clients. It is an ordinary gateway, with its API, its
// tokens and its limits, for which the mirror plays one replica of every shard.
// Those replicas take no spends.
type Front struct {
	mirror    *Mirror
	gateway   *gateway.Gateway
	questions chan question
	stop      context.CancelFunc
	workers   sync.WaitGroup
	waiting   waitingRoom
}

type question struct {
	to   roster.Node
	m    any
	came time.Time
}

// Serve starts to answer clients. Call it before Run, and close the result
// before the mirror. Off loopback, the folder needs a gateway's TLS files.
func (m *Mirror) Serve(l net.Listener) (*Front, error) {
	f := &Front{mirror: m, questions: make(chan question, maxQuestions)}
	c, err := f.gatewayConfig(l)
	if err == nil {
		f.gateway, err = gateway.New(c, f)
	}
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	f.stop, m.front = stop, f
	for range 2 * runtime.GOMAXPROCS(0) { // they also wait for the disk
		f.workers.Go(func() { f.work(ctx) })
	}
	f.workers.Go(func() { m.keepMending(ctx) })
	f.announce()
	f.workers.Go(func() {
		for ctx.Err() == nil {
			time.Sleep(announceEvery)
			f.announce()
		}
	})
	go func() {
		if err := f.gateway.Serve(l); err != nil {
			m.Log.Error("cannot serve", "error", err)
		}
	}()
	return f, nil
}

func (f *Front) gatewayConfig(l net.Listener) (gateway.Config, error) {
	m := f.mirror
	path := func(name string) string { return filepath.Join(m.Dir, name) }
	c := gateway.Config{Name: "mirror", Network: m.Network, Roster: f.roster, Log: m.Log, TokensFile: path(config.TokensFile), Mirror: true}
	address, _ := l.Addr().(*net.TCPAddr)
	loopback := address != nil && address.IP.IsLoopback()
	switch {
	case config.Exists(path(config.TLSCertFile)):
		c.CertFile, c.KeyFile = path(config.TLSCertFile), path(config.TLSKeyFile)
	case !loopback:
		return c, errors.New("off loopback, clients need TLS: put " + config.TLSCertFile + " and " + config.TLSKeyFile + " in " + m.Dir)
	}
	if config.Exists(path(servedFile)) {
		return c, nil
	}
	// As at a gateway, being open is a setting in the tokens file, and goes when that is replaced or lost.
	if loopback && !config.Exists(c.TokensFile) {
		if err := access.OpenToAll(c.TokensFile); err != nil {
			return c, err
		}
	}
	return c, config.WriteFile(path(servedFile), nil, 0o644)
}

// Close hangs up on the clients.
func (f *Front) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = f.gateway.Shutdown(ctx) // it fails only by cutting a client off
	f.stop()
	f.workers.Wait()
}

func (f *Front) roster() *roster.Roster {
	r := new(roster.Roster)
	for _, span := range f.mirror.view.Load().Cut {
		r.Nodes = append(r.Nodes, roster.NewNode(roster.Aggregator, span.Shard, 0))
	}
	return r
}

// announce tells the gateway the newest round, and that every replica has it.
// None is called ready, since a mirror knows nothing of the nodes that have those names.
func (f *Front) announce() {
	v, replicas := f.mirror.view.Load(), f.roster().Nodes
	status := &wire.Status{Round: v.Header.Round, Release: release.Version(), Leader: true, Term: 1, Refusing: dispatch.ReadOnly}
	for _, n := range replicas {
		f.gateway.Handle(n, status)
	}
	if err := f.gateway.Judge().Adopt(f.mirror.history.Handovers(), v.Header); err != nil {
		f.mirror.Log.Error("the mirror's handovers do not verify", "error", err)
	}
	f.gateway.Handle(replicas[0], &wire.Certified{Round: v.Round})
	follows := v.follows(f.mirror.Network)
	for _, q := range f.waiting.release(func(q question) bool { return !follows || !v.mayLackRoundsBefore(f.mirror.Network, q.came) }) {
		f.put(q)
	}
}

// Send implements gateway.Sender. A question that finds no room is lost, and the gateway asks again.
func (f *Front) Send(to string, m any) {
	node, _ := roster.ParseName(to)
	f.put(question{node, m, time.Now()})
}

func (f *Front) put(q question) {
	select {
	case f.questions <- q:
	default:
	}
}

func (f *Front) work(ctx context.Context) {
	for {
		select {
		case q := <-f.questions:
			if reply := f.answer(q); reply != nil {
				f.gateway.Handle(q.to, reply)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (f *Front) answer(q question) any {
	stored := rounds.Reader{History: f.mirror.history, Judge: f.gateway.Judge(), Latest: f.mirror.Latest().Round}
	switch m := q.m.(type) {
	case *wire.Submit:
		reply := new(wire.Answers)
		for _, tag := range m.Tags {
			reply.Data = wire.AppendAnswer(reply.Data, tag, wire.Refused, []byte{byte(dispatch.ReadOnly)})
		}
		return reply
	case *wire.Inquiry:
		return &wire.Recognized{Tag: m.Tag} // a mirror accepts nothing
	case *wire.Poll:
		if v := f.mirror.view.Load(); v.recent(f.mirror.Network) {
			return &wire.PollAnswer{Poll: *m, Round: v.Header.Round}
		}
	case *wire.Lookup:
		return f.lookUp(q, m)
	case *wire.RoundsRequest:
		reply := &wire.Rounds{ID: m.ID, Latest: stored.Latest}
		_ = stored.Rounds(reply, m) // the gateway reports a round that is missing
		return reply
	case *wire.ConsistencyRequest:
		reply := &wire.Consistency{ID: m.ID}
		_ = stored.Consistency(reply, m) // the reply has the error
		return reply
	case *wire.AuditRequest:
		return f.audit(m)
	}
	return nil
}

// recent reports whether the mirror may still pass for being in touch. It has no nodes to ask, and an archive
// that has stopped looks like rounds that have paused. So only a new round shows that it is not far behind.
func (v *view) recent(network *proof.Network) bool {
	return v.dated(network) && max(time.Since(v.since), time.Since(time.UnixMilli(v.Header.Time))) < rounds.PausedAfter(network.RoundLength)
}

// lookUp answers for the spent states at once, and leaves the others to wait for a round that is newer than the question.
func (f *Front) lookUp(q question, m *wire.Lookup) *wire.Answers {
	v, unspent := f.mirror.view.Load(), &wire.Lookup{MinRound: m.MinRound}
	mustWait := v.mayLackRoundsBefore(f.mirror.Network, q.came)
	reply := &wire.Answers{Checkpoint: new(v.Checkpoint())}
	for i, tag := range m.Tags {
		id := proof.Hash(m.Data[i*proof.HashSize:])
		stateProof, _, spent, err := v.snapshot.ReadAndProve(id)
		if err == nil && !spent && mustWait {
			unspent.Tags, unspent.Data = append(unspent.Tags, tag), append(unspent.Data, id[:]...)
			continue
		}
		kind := wire.Proof
		if err != nil || v.Header.Round < m.MinRound {
			kind, stateProof = wire.Again, nil
		}
		reply.Data = wire.AppendAnswer(reply.Data, tag, kind, stateProof)
	}
	if len(unspent.Tags) > 0 && v.follows(f.mirror.Network) {
		f.waiting.add(question{q.to, unspent, q.came})
		return reply
	}
	for _, tag := range unspent.Tags {
		reply.Data = wire.AppendAnswer(reply.Data, tag, wire.Refused, []byte{byte(dispatch.Behind)})
	}
	return reply
}

// audit answers with one subtree at most, which is what a gateway asks for.
func (f *Front) audit(m *wire.AuditRequest) *wire.AuditPage {
	reply := &wire.AuditPage{ID: m.ID}
	from, fromErr := f.mirror.history.Get(m.From)
	to, toErr := f.mirror.history.Get(m.To)
	err := errors.Join(fromErr, toErr)
	if err == nil {
		audit := tree.Audit{Shape: proof.Standard, From: m.From, To: m.To, Old: from.Roots, New: to.Roots, Scan: f.mirror.store.ScanFrom}
		reply.Data, reply.Next, reply.Done, err = audit.Page(m.Start, m.Start[0])
	}
	reply.Error = wire.ErrorText(err)
	return reply
}
