package rosters

import (
	"errors"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

const (
	tickEvery = 50 * time.Millisecond
	// judgeEvery is how soon a seat notices that its operator has approved a request.
	judgeEvery = 250 * time.Millisecond
	// checkEvery bounds the requests, proposals and chains that one peer can have a seat check.
	checkEvery = 100 * time.Millisecond
)

// Config is what a seat's own operator decides.
type Config struct {
	// Approves reports why this certifier does not agree to another roster or operator's key. If it is nil, it agrees to any.
	Approves func(now, next *roster.View) error
	// JudgesStep reports why this seat does not agree to a step that roster.View.Next allows. It is asked again four
	// times a second, so a step can wait for evidence. Nobody signs a step, so if this is nil the seat agrees to none.
	JudgesStep func(now, next *roster.View, step *roster.Step) error
	// Keep, if set, is given the operator's change that waits, or nil once there is none. Approvals may take
	// hours, and the operator need not stay for them. It is called from a job, and one call at a time.
	Keep func(*roster.Change)
	// Kept is what Keep was last given, before this start.
	Kept *roster.Change
}

// Process is what a Seat must know of its certifier.
type Process struct {
	// Incarnation returns the process's own, and whether it has all that this has ever promised.
	Incarnation func() (in roster.Incarnation, member bool)
	// Forget is called before damaged votes are dropped. It reports whether the data is now known not to be intact.
	Forget func() bool
	// Sitting returns the rounds' newest committee.
	Sitting func() proof.Committee
	// Stalled reports whether the rounds have had ample time since a moment, and since their newest, and have certified none.
	Stalled func(since time.Duration) bool
}

// Seat is one certifier's part in the chain. Its methods are called on the loop.
type Seat struct {
	env     loop.Env
	cfg     Config
	process Process
	seat    uint8
	file    *file
	pace    pace
	checks  *loop.Spacer
	keeper  keeper
	// generationAt is when the seat installed its generation, or zero if that was before its start.
	generationAt time.Duration
	// installing is the furthest view that is on its way to the disk.
	installing *roster.View

	voter
	contest
	outbox
}

// contest is what a seat knows at one height, and need not store.
type contest struct {
	tally tally
	timer timer
	pool  pool
	// offered has each leader's last proposal, offeredIn its ballot, and shown the last lock that each seat has sent.
	offered   [roster.Seats]*candidate
	offeredIn [roster.Seats]uint64
	shown     [roster.Seats]*Lock
	// proposal is the seat's own, in the last ballot that it led.
	proposal *Proposal
	// mine is what it has signed. signedFor is the state that this rests on.
	mine      Votes
	signedFor *state
	installed *proof.Signature
	asked     signatures
}

// Start reads the seat's votes, and asks its peers for any later entry. Call Lost first.
func Start(env loop.Env, cfg Config, process Process) (*Seat, error) {
	f, err := openFile(env, process.Forget)
	if err != nil {
		return nil, err
	}
	self, _ := roster.ParseName(env.Name)
	s := &Seat{env: env, cfg: cfg, process: process, seat: uint8(self.Index), file: f, checks: loop.NewSpacer(checkEvery)}
	s.keeper = keeper{loop: env, keep: cfg.Keep, kept: cfg.Kept}
	s.answers, s.state = loop.NewSpacer(answerEvery), *f.synced
	s.follow()
	if cfg.Kept != nil {
		_, _ = s.pool.add(s.election, roster.Request{Change: cfg.Kept}, true, s.judge) // it may be over
	}
	s.Fetch("")
	loop.Every(env, tickEvery, s.tick)
	loop.Every(env, judgeEvery, s.judgeAgain)
	return s, nil
}

// Submit asks for a request of the seat's own, in place of any other of its kind or any step of its shard, until it is granted or outdated.
func (s *Seat) Submit(r roster.Request) {
	s.follow()
	if _, err := s.pool.add(s.election, r, true, s.judge); err == nil {
		s.step()
	}
}

// Handle reports whether the message was the chain's.
func (s *Seat) Handle(from roster.Node, m any) bool {
	switch m := m.(type) {
	case *Report:
		s.follow()
		if seat := uint8(from.Index); seat != s.seat {
			s.onReport(seat, m)
		}
	case *wire.Petition:
		s.follow()
		s.env.Send(from.Name, s.rule(m.Request))
	default:
		return false
	}
	s.step()
	return true
}

var errNoVote = errors.New("this certifier has no vote as yet")

func (s *Seat) rule(r roster.Request) *wire.Ruling {
	ruling := &wire.Ruling{Request: r.ID(), Chain: s.view.Chain}
	if r == (roster.Request{}) {
		if !s.mayVote() {
			ruling.Refusal = errNoVote.Error()
		}
		return ruling
	}
	held, err := s.pool.add(s.election, r, true, s.judge)
	if err == nil {
		err = held.refusal
	}
	if err == nil && !s.mayVote() {
		err = errNoVote
	}
	if err != nil {
		ruling.Refusal, ruling.Unapproved = err.Error(), errors.Is(err, ErrUnapproved)
	}
	return ruling
}

func (s *Seat) onReport(seat uint8, m *Report) {
	mayCheck := func(what string) bool { return s.checks.Take(what+roster.CertifierName(int(seat)), s.env.Elapsed()) }
	if c := m.Chain; c != nil && s.isNews(c) && mayCheck("chain") {
		if v, err := s.view.Follow(s.network, s.process.Sitting(), c); err == nil {
			s.install(v)
		}
	}
	s.answer(seat, m)
	if m.Height != s.view.Height() {
		return
	}
	s.tally.take(seat, m.Votes, m.Installed)
	s.pool.hear(seat, m, s.env.Elapsed())
	if m.Request != nil && mayCheck("request") {
		_, _ = s.pool.add(s.election, *m.Request, false, s.judge) // no honest seat sends one that fails
	}
	if l := m.Lock; l != nil && (s.shown[seat] == nil || l.Ballot > s.shown[seat].Ballot) && mayCheck("lock") && s.validPrepared(&l.Prepared) {
		if c, err := s.candidate(l.Requests...); err == nil && c.hash == l.Entry {
			s.shown[seat] = l
		}
	}
	if p := m.Proposal; p != nil && s.leader(p.Ballot) == seat && p.Ballot > s.offeredIn[seat] && mayCheck("proposal") {
		s.onProposal(p)
	}
}

// onProposal looks at one proposal in each ballot that has begun, as a roster is slow to open.
func (s *Seat) onProposal(p *Proposal) {
	if _, err := s.highestLock(p); err != nil {
		return
	}
	s.offeredIn[s.leader(p.Ballot)] = p.Ballot
	c, err := s.candidate(p.Requests...)
	if err != nil {
		return
	}
	s.offered[s.leader(p.Ballot)] = c // even a seat that does not prepare it may lock it, or install it
	if s.mayVote() && s.prepare(p, c, s.judgeProposal) == nil {
		s.file.store(s.state, s.synced)
	}
}

func (s *Seat) synced() {
	s.follow()
	s.step()
}

func (s *Seat) tick() {
	s.follow()
	s.step()
	s.repeat()
}

func (s *Seat) judgeAgain() {
	s.follow()
	for _, r := range s.pool.requests {
		r.refusal = s.judge(r.alone)
	}
}

// follow takes up the view that the node obeys, which gossip may have changed too.
func (s *Seat) follow() {
	was, is := s.view, s.env.View()
	if was == is && (is.Height() > 0 || s.keys == s.process.Sitting()) {
		return
	}
	s.election = election{s.env.Network.ID, is, is.Entry().Committee()}
	if is.Height() == 0 {
		s.keys = s.process.Sitting()
	}
	s.tally.election = s.election
	if was != nil && is.Counts() {
		announce(s.env, is)
	}
	if was != nil && was.Height() == is.Height() && is.Height() > 0 {
		return
	}
	if was != nil {
		s.pace.note(was.Entry(), is.Entry(), s.env.Elapsed())
		if was.Entry().Generation() != is.Entry().Generation() {
			s.generationAt = s.env.Elapsed()
		}
	}
	if s.Height < s.height() {
		s.state = state{Height: s.height()}
	}
	own := s.pool.own()
	s.contest, s.resends = contest{tally: tally{election: s.election}}, resends{}
	if is.Height() == 0 {
		own = append(own, founding(s.election))
	}
	for _, r := range own {
		_, _ = s.pool.add(s.election, r, true, s.judge) // most have just been granted
	}
}

// listed reports whether the installed entry lists this very process.
func (s *Seat) listed() bool {
	in, member := s.process.Incarnation()
	key := s.env.PublicKey()
	return member && s.view.Entry().Lists(int(s.seat), key[:], in)
}

// mayVote reports whether the process has a say in the next entry. It has none if its votes are for a later height,
// as when its folder has gone back.
func (s *Seat) mayVote() bool {
	return s.listed() && s.Height == s.height() && s.key(s.seat) == s.view.Entry().Seats[s.seat].Key
}

// step does all that what the seat now knows allows, and tells its peers of any change.
func (s *Seat) step() {
	votes := s.mayVote()
	s.pool.review(s.seat, votes, s.env.Elapsed())
	s.keeper.offer(s.pool.change())
	s.sign(votes)
	if votes {
		s.vote()
	}
	if choice, commits, ok := s.tally.commits.quorum(); ok && s.isNews(&roster.Chain{Newest: roster.Chosen{Entry: roster.Entry{Height: s.height()}}}) {
		if c := s.known(choice.Entry); c != nil {
			s.installChosen(*c.next, commits)
		}
	}
	if counted := s.tally.counted(); counted != nil {
		s.install(counted)
	}
	s.report()
}

// installChosen installs next if five of its own voters have committed to it. Only for entry 1
// can those differ from the seat's keys, if a handover has come since it was proposed.
func (s *Seat) installChosen(next roster.View, commits roster.Votes) {
	voters := next.Links[len(next.Links)-1].Entry.Committee()
	commits = slices.DeleteFunc(commits, func(v roster.Vote) bool { return voters[v.Seat] != s.key(v.Seat) })
	if len(commits) >= proof.Quorum {
		next.Newest.Commits = commits[:proof.Quorum]
		s.install(&next)
	}
}

func (s *Seat) vote() {
	wanted := s.pool.wanted(s.seat)
	due := s.timer.due(&s.tally, s.Promise, len(wanted) > 0 || s.Lock != nil, s.env.Elapsed())
	if due == 1 && s.Promise == 0 && s.pool.asksToJoin(s.leader(1)) { // that seat has no vote, so its turn would only cost a timeout
		due++
	}
	changed := s.promise(due)
	if choice, votes, ok := s.tally.prepares.quorum(); ok && choice.Ballot > s.lockedIn() && choice.Ballot >= s.Promise {
		if c := s.known(choice.Entry); c != nil {
			changed = s.lock(Prepared{choice, votes[:proof.Quorum]}, c) || changed
		}
		changed = s.promise(choice.Ballot) || changed
	}
	if changed {
		s.file.store(s.state, s.synced)
	}
	if s.Promise > s.Prepared.Ballot && s.leader(s.Promise) == s.seat && (s.proposal == nil || s.proposal.Ballot < s.Promise) {
		s.shown[s.seat] = s.Lock
		if s.proposal = propose(&s.tally, s.Promise, &s.shown, wanted); s.proposal != nil {
			s.resends.proposal = [roster.Seats]loop.Repeats{}
			s.onProposal(s.proposal)
		}
	}
}

// known returns the entry with this hash, if the seat has the requests that it follows from.
func (s *Seat) known(entry proof.Hash) *candidate {
	if i := slices.IndexFunc(s.offered[:], func(c *candidate) bool { return c != nil && c.hash == entry }); i >= 0 {
		return s.offered[i]
	}
	var requests []roster.Request
	if s.Prepared.Entry == entry {
		requests = s.Requests
	} else if s.Lock != nil && s.Lock.Entry == entry {
		requests = s.Lock.Requests
	}
	if c, err := s.candidate(requests...); err == nil && c.hash == entry {
		return c
	}
	return nil
}

func (s *Seat) isNews(c *roster.Chain) bool {
	return c.Beyond(&s.view.Chain) && (s.installing == nil || c.Beyond(&s.installing.Chain))
}

// install has the node sync a view and obey it. Only then does follow see it, and the seat sign that it has.
func (s *Seat) install(v *roster.View) {
	if !s.isNews(&v.Chain) {
		return
	}
	s.installing = v
	over := func() {
		if s.installing == v {
			s.installing = nil
		}
		s.synced()
	}
	s.env.Install(v, func(err error) {
		if err == nil {
			over()
			return
		}
		s.env.Log.Error("cannot store the next entry of the chain of rosters; trying again", "height", v.Height(), "error", err)
		s.env.After(retryDisk, over)
	})
}
