package archiver

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/meters"
)

const receiptEvery = time.Second

// slowJob is longer than a sound store takes over one round.
const slowJob = 2 * time.Second

// Lacks reports whether there is an archive that may yet need the shard's leaves of a round.
func (a *Archiver) Lacks(round uint64) bool {
	return a.session != nil && a.session.settled.round < round
}

// LogIndex returns the index up to which the log's spends have been read back from the archive.
func (a *Archiver) LogIndex() uint64 {
	if a.session == nil {
		return 0
	}
	return a.session.fresh.logIndex
}

// sound reports whether this replica has read back all that a recovery of its
// shard needs, knows of no hole, and can still read.
func (a *Archiver) sound() bool {
	s := a.session
	swept := s.treeSweep.whole && s.treeSweep.needsBase >= s.needsBase() && (a.rank == 0 || s.roundsSweep.whole)
	return swept && !slices.ContainsFunc(a.checkLanes(), func(l *lane) bool { return l.hole != "" || l.rest > minRest })
}

// Status says what this replica knows of its shard's archive.
func (a *Archiver) Status() wire.Archived {
	s := a.session
	if s == nil {
		return wire.Archived{}
	}
	// A replica that replays its log reads only up to its own old round, and needs a few looks to get further.
	unread := !s.fresh.known || s.fresh.round < s.began && a.env.Elapsed()-s.replayingAt < 3*watchEvery
	status := wire.Archived{
		Place: s.place, Unread: unread, Round: s.fresh.round, OfRounds: s.fresh.ofRounds,
		Settled: s.settled.logIndex, GapEnd: s.settled.gapEnd, FewFiles: s.spendsSweep.fewFiles, Trouble: a.trouble(),
	}
	if a.outOfTouch(&s.fresh) { // others may long have mended what it saw
		return status
	}
	gap, judged := s.gapVerdict()
	status.Based, status.Baseless, status.Hole = a.sound() && judged, uint16(s.treeSweep.baseless), s.cause
	for _, l := range a.checkLanes() {
		status.Hole = cmp.Or(status.Hole, l.hole)
	}
	if status.Based {
		status.Hole = cmp.Or(status.Hole, gap, s.spendsSweep.hole, s.spendsRead.hole)
	}
	return status
}

// trouble says why the newest rounds are not being archived or read back. Anyone may
// see it, so of an error it gives only the innermost cause, which has no address or path.
func (a *Archiver) trouble() string {
	s := a.session
	for _, l := range []*lane{&s.runs, &s.rounds, &s.fresh} {
		switch cause := l.failure; {
		case l == &s.rounds && a.rank == 0:
		case l.running && a.env.Elapsed()-l.began > slowJob:
			return "calls to it hang, or take seconds"
		case cause != nil:
			for errors.Unwrap(cause) != nil {
				cause = errors.Unwrap(cause)
			}
			return strings.ReplaceAll(cause.Error(), s.place, "its place")
		}
	}
	return ""
}

// sendReceipt tells the seats what they need keep no longer, again and again, as they forget it
// when they restart. With no archive, that is whatever this replica has applied.
func (a *Archiver) sendReceipt() {
	if a.env.Elapsed() < a.nextReceipt {
		return
	}
	a.nextReceipt = a.env.Elapsed() + receiptEvery
	receipt := a.Status()
	if a.session == nil {
		receipt.Round, receipt.OfRounds, receipt.Based = a.newest.Header.Round, true, true
	}
	loop.Broadcast(a.env, a.env.Roster().Attesters(), &receipt)
}

// unpruned returns the seconds' worth of rounds since a prune last finished, or NaN if that is not known. It needs no clock to agree with another's.
func (a *Archiver) unpruned() float64 {
	if a.session == nil || !a.session.pruned.known {
		return math.NaN()
	}
	newest := a.cfg.Rounds.Number()
	return float64(newest-min(newest, a.session.pruned.round)) * a.env.Network.RoundLength.Seconds()
}

func (a *Archiver) measure() {
	var missing, lag, damaged, fewFiles float64
	status := a.Status()
	switch {
	case a.session == nil:
		missing = 1
	case a.ledger.Loaded() && a.ledger.Born():
		behind := a.ledger.Round() - min(status.Round, a.ledger.Round())
		lag = float64(behind) * a.env.Network.RoundLength.Seconds()
		if status.Unread { // it may have every round from before
			lag = min(lag, (a.env.Elapsed() - a.session.fresh.workedAt).Seconds())
		}
	}
	if status.Hole != "" {
		damaged = 1
	}
	if status.FewFiles {
		fewFiles = 1
	}
	meters.ArchiveUnpruned.Set(a.unpruned())
	meters.ArchiveFewFiles.Set(fewFiles)
	meters.ArchiveMissing.Set(missing)
	meters.ArchiveLag.Set(lag)
	meters.ArchiveBaseless.Set(float64(status.Baseless))
	meters.ArchiveDamaged.Set(damaged)
}
