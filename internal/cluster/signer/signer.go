// Package signer is the loop.Signer of a certifier whose key is in an agent. An agent makes one signature
// at a time, perhaps only a hundred a second, so this decides which comes next. It never makes the loop wait.
//
//   - Votes have the first line that works to themselves, and nothing else begins while a vote is waiting or being signed.
//   - All other askers take turns, so a flood of one's requests delays only its own.
//   - A line that fails or hangs gets nothing but probes, until one is answered in time.
//
// The journal's entry is keys-in-agents.md.
package signer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

const (
	// HungAfter is how long a signature may take before its line counts as failed.
	HungAfter = 2 * time.Second
	tickEvery = 250 * time.Millisecond
	// probeEvery is how long a line that works may go untried.
	probeEvery = 5 * time.Second
	// maxWaiting bounds one asker's requests. Its oldest makes way, like a lost message.
	maxWaiting = 32
	// remembered is the least number of recent signatures that a repeated request gets at once.
	remembered = 512

	probe = "keelstone/probe1"
)

// Line is a way to the key that takes one request at a time. It gives done, later and on the loop, a verified signature.
type Line func(statement []byte, done func(proof.Signature, error))

// Config describes a key that is outside the process.
type Config struct {
	PublicKey proof.PublicKey
	Secret    proof.Hash
	// Delegate is new at each start, and is never stored.
	Delegate ed25519.PrivateKey
	Lines    []Line
}

// Queue implements loop.Signer.
type Queue struct {
	env loop.Env
	cfg Config

	lines   []*line
	waiting map[string][]*request
	turns   []string   // the askers that wait, other than loop.Vote; the next is first
	ended   []*request // whose askers are yet to be told
	voting  bool       // a line has a vote
	cost    time.Duration

	recent, older map[proof.Hash]proof.Signature
	warrant       loop.Awaited
}

type line struct {
	sign    Line
	busy    bool
	since   time.Duration // when its latest request began
	trouble string
	request *request // nil if it has a probe, or has hung
}

type request struct {
	asker      string
	statements [][]byte
	signatures []proof.Signature // so far
	done       func([]proof.Signature)
	madeAt     time.Duration
}

// Start returns a queue on env's loop.
func Start(env loop.Env, cfg Config) *Queue {
	q := &Queue{env: env, cfg: cfg, waiting: map[string][]*request{}, recent: map[proof.Hash]proof.Signature{}}
	q.env.Agent = q
	for _, sign := range cfg.Lines {
		q.lines = append(q.lines, &line{sign: sign})
	}
	loop.Every(env, tickEvery, q.tick)
	return q
}

// PublicKey implements loop.Signer.
func (q *Queue) PublicKey() proof.PublicKey { return q.cfg.PublicKey }

// Secret implements loop.Signer.
func (q *Queue) Secret() proof.Hash { return q.cfg.Secret }

// Delegate implements loop.Signer.
func (q *Queue) Delegate() ed25519.PrivateKey { return q.cfg.Delegate }

// Deputy implements loop.Signer.
func (q *Queue) Deputy(generation uint64) (ed25519.PrivateKey, *wire.Warrant) {
	w := &wire.Warrant{Key: proof.PublicKey(q.cfg.Delegate[ed25519.SeedSize:])}
	signatures := q.warrant.Get(q.env, loop.Vote, nil, w.Statement(q.env.Network.ID, generation))
	if signatures == nil {
		return nil, nil
	}
	w.Signature = signatures[0]
	return q.cfg.Delegate, w
}

// Health implements loop.Signer.
func (q *Queue) Health() (h loop.SignerHealth) {
	working := 0
	for _, l := range q.lines {
		if l.trouble == "" {
			working++
		} else if h.Trouble == "" {
			h.Trouble = l.trouble
		}
	}
	h.Stuck, h.Spacing = working == 0, q.cost/time.Duration(max(working-1, 1))
	return h
}

// Sign implements loop.Signer.
func (q *Queue) Sign(asker string, done func([]proof.Signature), statements ...[]byte) {
	r := &request{asker: asker, statements: statements, signatures: make([]proof.Signature, 0, len(statements)), done: done, madeAt: q.env.Elapsed()}
	queue := q.waiting[asker]
	if len(queue) == 0 && asker != loop.Vote {
		q.turns = append(q.turns, asker)
	}
	if len(queue) < maxWaiting {
		q.waiting[asker] = append(queue, r)
	} else {
		q.waiting[asker] = append(queue[1:], r)
		q.drop(queue[0])
	}
	if q.pump(); len(q.ended) > 0 {
		q.env.After(0, q.deliver)
	}
}

// deliver tells the askers. It never runs inside Sign, whose caller may be in the middle of anything.
func (q *Queue) deliver() {
	for len(q.ended) > 0 {
		r := q.ended[0]
		q.ended = q.ended[1:]
		r.done(r.signatures)
	}
}

func (q *Queue) drop(r *request) {
	dropped.WithLabelValues(r.kind()).Inc()
	r.signatures, q.ended = nil, append(q.ended, r)
}

// pump begins all that may begin.
func (q *Queue) pump() {
	for {
		l, ready := q.nextLine()
		if !ready {
			return
		}
		if r := q.take(); l == nil {
			q.drop(r)
		} else {
			q.proceed(l, r)
		}
	}
}

// nextLine reports whether the next request need wait no longer, and returns its line. That is nil if none works.
func (q *Queue) nextLine() (_ *line, ready bool) {
	votes := len(q.waiting[loop.Vote]) > 0
	if len(q.waiting) == 0 || q.voting {
		return nil, false
	}
	working := slices.DeleteFunc(slices.Clone(q.lines), func(l *line) bool { return l.trouble != "" })
	switch {
	case len(working) == 0:
		return nil, true
	case votes:
		working = working[:1]
	case len(working) > 1:
		working = working[1:]
	}
	idle := slices.IndexFunc(working, func(l *line) bool { return !l.busy })
	return working[max(idle, 0)], idle >= 0
}

// take removes the next request from those that wait.
func (q *Queue) take() *request {
	asker := loop.Vote
	if len(q.waiting[asker]) == 0 {
		asker, q.turns = q.turns[0], q.turns[1:]
	}
	r, rest := q.waiting[asker][0], q.waiting[asker][1:]
	if q.waiting[asker] = rest; len(rest) == 0 {
		delete(q.waiting, asker)
	} else if asker != loop.Vote {
		q.turns = append(q.turns, asker)
	}
	return r
}

// proceed has a line make a request's next signature, or ends the request if it has them all.
func (q *Queue) proceed(l *line, r *request) {
	for _, statement := range r.statements[len(r.signatures):] {
		signature, known := q.recall(statement)
		if !known {
			q.assign(l, r)
			q.begin(l, statement)
			return
		}
		r.signatures = append(r.signatures, signature)
	}
	waited.WithLabelValues(r.kind()).Observe((q.env.Elapsed() - r.madeAt).Seconds())
	q.ended = append(q.ended, r)
}

// assign gives a line a request, or none, and returns the one that it had.
func (q *Queue) assign(l *line, r *request) (former *request) {
	former, l.request = l.request, r
	q.voting = slices.ContainsFunc(q.lines, func(l *line) bool { return l.request != nil && l.request.asker == loop.Vote })
	return former
}

func (q *Queue) begin(l *line, statement []byte) {
	l.busy, l.since = true, q.env.Elapsed()
	l.sign(statement, func(signature proof.Signature, err error) {
		took := q.env.Elapsed() - l.since
		switch l.busy = false; {
		case err != nil:
			q.fail(l, err.Error())
		case took >= HungAfter:
			q.fail(l, tooSlow)
		default:
			q.succeed(l, took)
			q.remember(statement, signature)
			if r := q.assign(l, nil); r != nil {
				q.proceed(l, r)
			}
		}
		q.pump()
		q.deliver()
	})
}

var tooSlow = fmt.Sprintf("its agent takes over %v to sign", HungAfter)

func (q *Queue) succeed(l *line, took time.Duration) {
	signed.Inc()
	if q.cost == 0 {
		q.cost = took
	}
	q.cost += (min(took, 4*q.cost) - q.cost) / 8 // so one stall hardly moves it
	if l.trouble != "" {
		l.trouble = ""
		q.env.Log.Info("an agent signs again")
		q.measure()
	}
}

func (q *Queue) fail(l *line, trouble string) {
	if l.trouble == "" {
		q.env.Log.Error("an agent does not sign", "error", trouble)
		for _, other := range q.lines { // which may well lead to the same module
			if other != l && !other.busy && other.trouble == "" {
				q.begin(other, []byte(probe))
			}
		}
	}
	l.trouble = trouble
	q.measure()
	if r := q.assign(l, nil); r != nil {
		q.drop(r)
	}
}

func (q *Queue) tick() {
	for _, l := range q.lines {
		switch waited := q.env.Elapsed() - l.since; {
		case l.busy && waited >= HungAfter && l.trouble == "":
			q.fail(l, tooSlow)
		case !l.busy && (l.trouble != "" || waited >= probeEvery && !q.voting):
			q.begin(l, []byte(probe))
		}
	}
	q.pump()
	q.deliver()
}

func (q *Queue) recall(statement []byte) (proof.Signature, bool) {
	id := sha256.Sum256(statement)
	if signature, known := q.recent[id]; known {
		return signature, true
	}
	signature, known := q.older[id]
	return signature, known
}

func (q *Queue) remember(statement []byte, signature proof.Signature) {
	if len(q.recent) >= remembered {
		q.older, q.recent = q.recent, map[proof.Hash]proof.Signature{}
	}
	q.recent[sha256.Sum256(statement)] = signature
}
