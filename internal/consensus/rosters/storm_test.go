package rosters

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

var storms = flag.Int("storms", 12, "how many seeds TestAStorm runs")

const honest = proof.Quorum

// storm sets two liars against five honest seats, which crash, are wiped, restored and replaced, on a network that
// loses and delays. The liars see every message, sign anything, and tell each seat something else.
type storm struct {
	*rig
	loss   float64
	deaf   [roster.Seats]bool
	silent bool // the liars
	backup [honest]struct {
		data *disk.Mem
		view *roster.View
	}
	// successor is the key for which a replacement has been asked, by seat.
	successor  [honest]string
	signatures map[string]proof.Signature // the liars', as they repeat themselves
}

func TestAStorm(t *testing.T) {
	var heights, contested int
	for seed := range uint64(*storms) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &storm{rig: newRig(t, seed, honest), signatures: map[string]proof.Signature{}}
			s.run()
			heights += int(s.View().Height())
			for _, rec := range s.signed {
				entries := map[proof.Hash]bool{}
				for choice := range rec.prepares {
					entries[choice.Entry] = true
				}
				if len(entries) > 1 && len(rec.locks) > 0 {
					contested++
				}
			}
		})
	}
	t.Logf("%d entries were chosen, and at %d heights honest seats prepared rivals", heights, contested)
	if !t.Failed() && heights > 10*roster.Seats && contested == 0 {
		t.Error("the storms had no contest")
	}
}

func (s *storm) run() {
	s.JobTime.Max, s.fate = 20*time.Millisecond, s.disturb
	for range 400 {
		s.lie()
		if s.Chance(0.15) {
			s.strike()
		}
		s.Run(100 * time.Millisecond)
	}
	s.loss, s.deaf = 0, [roster.Seats]bool{}
	for _, h := range s.hosts {
		if !h.Up() {
			h.Restart()
		}
	}
	// A wiped seat needs the liars, and five sound ones do not.
	s.until(10*time.Minute, "every seat rejoins", func(h *host) bool { return h.member && s.successor[h.seat.seat] == "" })
	s.silent = s.Chance(0.5)
	s.until(2*time.Minute, "an honest change counts", func(h *host) bool {
		if s.View().Roster.Archive != "the end" && h == s.hosts[0] {
			s.petition(s.archive("the end"))
		}
		return h.View.Roster.Archive == "the end" && h.View.Counts()
	})
}

func (s *storm) until(limit time.Duration, what string, so func(*host) bool) {
	for end := s.Elapsed() + limit; slices.ContainsFunc(s.hosts, func(h *host) bool { return !so(h) }); s.Run(100 * time.Millisecond) {
		if s.lie(); s.Elapsed() > end {
			s.t.Fatalf("not within %v: %s (%v)", limit, what, s.Err())
		}
	}
}

func (s *storm) disturb(p *simloop.Packet) {
	to, _ := roster.ParseName(p.To.Name)
	p.Drop = s.Chance(s.loss) || to.Role == roster.Certifier && s.deaf[to.Index]
	if s.Chance(s.loss) {
		p.Delay, p.Duplicates = s.Draw(simloop.Span{Max: 3 * time.Second}), s.Rand().IntN(2)
	}
}

func (s *storm) strike() {
	seat := s.Rand().IntN(honest)
	h, backup := s.hosts[seat], &s.backup[seat]
	// With two liars' briefings, three honest members can admit the other two.
	spare := !slices.ContainsFunc(s.hosts, func(h *host) bool { return !h.member }) && s.successor == [honest]string{}
	switch roll := s.Rand().IntN(20); {
	case roll < 7:
		s.petition(s.archive(fmt.Sprint(s.Rand().Uint32())), s.Rand().Perm(honest)[:1+s.Rand().IntN(honest)]...)
	case roll < 10:
		s.loss = []float64{0, 0.2, 0.5, 0.7}[s.Rand().IntN(4)]
	case roll < 13:
		s.deaf = [roster.Seats]bool{}
		s.deaf[seat], s.deaf[s.Rand().IntN(honest)] = s.Chance(0.8), s.Chance(0.5)
	case roll < 16:
		h.Crash()
		s.After(s.Draw(simloop.Span{Max: time.Second}), func() {
			if !h.Up() {
				h.Restart()
			}
		})
	case roll < 17:
		backup.data, backup.view = h.Disk.Clone(), h.View
	case !spare:
	case roll == 17:
		h.lose(disk.NewMem(), h.View)
	case roll == 18 && backup.data != nil && backup.view.Roster.Lists(h.Name, public(h.Key)):
		h.lose(backup.data.Clone(), backup.view)
	case roll == 19:
		s.successor[seat] = fmt.Sprint(s.Rand().Uint64())
	}
}

// replace asks for a seat's new key until an entry has it, and then starts its holder on an empty disk.
func (s *storm) replace(seat int) {
	h, key := s.hosts[seat], keyOf(s.successor[seat])
	if v := s.View(); !v.Roster.Lists(h.Name, public(key)) {
		s.petition(s.change(v, func(next *roster.Roster) { next.Rekey(h.Name, public(key)) }))
	} else if v.Counts() {
		h.Key, s.successor[seat] = key, ""
		h.lose(disk.NewMem(), v)
	}
}

// gossip does what a node's process does: a seat that lacks a peer's key cannot get the chain from that peer's logic.
func (s *storm) gossip(h *host) {
	if v := s.View(); h.Up() && v.Counts() && v.Entry().Committee() != h.View.Entry().Committee() && s.Chance(0.1) {
		h.Offer(&v.Chain)
	}
}

func (s *storm) lie() {
	for seat, h := range s.hosts {
		if s.successor[seat] != "" {
			s.replace(seat)
		}
		s.gossip(h)
		for liar := uint8(honest); liar < roster.Seats && !s.silent; liar++ {
			s.Node(roster.CertifierName(int(liar))).Env.Send(h.Name, s.falsehood(s.recordOf(h.View), liar, uint8(seat)))
		}
	}
}

func pick[T any](s *storm, all []T) (one T) {
	if len(all) > 0 {
		one = all[s.Rand().IntN(len(all))]
	}
	return one
}

func sorted(votes map[Choice]map[uint8]proof.Signature) []Choice {
	return slices.SortedFunc(maps.Keys(votes), func(a, b Choice) int { return cmp.Or(cmp.Compare(a.Ballot, b.Ballot), a.Entry.Compare(b.Entry)) })
}

func (s *storm) signAs(liar uint8, statement []byte) proof.Signature {
	name := string(append(statement, liar))
	if _, made := s.signatures[name]; !made {
		s.signatures[name] = signing.Sign(s.Keys[roster.CertifierName(int(liar))], statement)
	}
	return s.signatures[name]
}

func (s *storm) falsehood(rec *record, liar, victim uint8) *Report {
	m := &Report{Height: rec.view.Height(), Counts: true, Installed: new(s.signAs(liar, rec.installedStatement()))}
	if s.Chance(0.02) {
		var number roster.Number
		number[0], number[1] = 1, byte(s.Rand().Uint32())
		ask := roster.NewAdmission(rec.network, rec.view.Entry(), int(liar), number, s.Keys[roster.CertifierName(int(liar))])
		rec.learn(ask)
	}
	m.Backs = rec.order[max(0, len(rec.order)-maxBacked):]
	if len(m.Backs) > 0 {
		m.Request = new(rec.requests[pick(s, m.Backs)])
	}
	var ballot uint64
	for _, status := range rec.statuses {
		if status.Seat == victim {
			ballot = max(ballot, status.Ballot)
		}
	}
	ballot = max(ballot, 1)
	m.Status = &Status{liar, ballot, 0, s.signAs(liar, rec.statusStatement(ballot, 0))}
	vote := func(c Choice, statement func(Choice) []byte) *Vote { return &Vote{c, s.signAs(liar, statement(c))} }
	// It helps only some seats along, so that they differ in what they have locked.
	for _, c := range sorted(rec.prepares) {
		if _, theirs := rec.prepares[c][victim]; theirs && s.Chance(0.3) || s.Chance(0.05) {
			m.Prepared = vote(c, rec.prepareStatement)
		}
	}
	if c := pick(s, sorted(rec.locks)); c.Ballot > 0 && s.Chance(0.1) {
		m.Locked = vote(c, rec.lockStatement)
	}
	if c := pick(s, sorted(rec.commits)); !c.Entry.IsZero() && s.Chance(0.2) {
		m.Commit = vote(c, rec.commitStatement)
	}
	for b := ballot - min(ballot-1, uint64(s.Rand().IntN(roster.Seats))); b < ballot+roster.Seats && m.Request != nil; b++ {
		if rec.leader(b) == liar {
			m.Proposal = s.proposal(rec, b, []roster.Request{*m.Request})
			break
		}
	}
	return m
}

// proposal has the statuses that suit the liar best, of this ballot or of any, and any earlier votes.
func (s *storm) proposal(rec *record, ballot uint64, requests []roster.Request) *Proposal {
	p := &Proposal{Ballot: ballot, Requests: requests}
	anyBallot := s.Chance(0.2)
	for seat := range uint8(honest) {
		for _, status := range rec.statuses {
			if status.Seat == seat && (status.Ballot == ballot || anyBallot) && (status.Locked == 0 || s.Chance(0.5)) {
				p.Statuses = append(p.Statuses, status)
				break
			}
		}
	}
	for liar := uint8(honest); liar < roster.Seats; liar++ {
		p.Statuses = append(p.Statuses, Status{liar, ballot, 0, s.signAs(liar, rec.statusStatement(ballot, 0))})
	}
	if c := pick(s, sorted(rec.prepares)); c.Ballot > 0 && s.Chance(0.5) {
		p.Earlier = &Prepared{Choice: c}
		for seat := range uint8(roster.Seats) {
			if signature, signed := rec.prepares[c][seat]; signed {
				p.Earlier.Votes = append(p.Earlier.Votes, roster.Vote{Seat: seat, Signature: signature})
			} else if seat >= honest {
				p.Earlier.Votes = append(p.Earlier.Votes, roster.Vote{Seat: seat, Signature: s.signAs(seat, rec.prepareStatement(c))})
			}
		}
	}
	return p
}
