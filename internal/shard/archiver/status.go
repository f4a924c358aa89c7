package archiver

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/meters"
)

const receiptEvery = time.Second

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
	swept := s.treeSweep.whole && s.treeSweep.needsBase >= s.needsBase() && (a.cfg.Shard != 0 || s.roundsSweep.whole)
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
	status := wire.Archived{Place: s.place, Unread: unread, Round: s.fresh.round, Settled: s.settled.logIndex, GapEnd: s.settled.gapEnd, FewFiles: s.spendsSweep.fewFiles}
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

// sendReceipt tells the seats what they need keep no longer, again and again, as they forget it
// when they restart. With no archive, that is whatever this replica has applied.
func (a *Archiver) sendReceipt() {
	if a.env.Elapsed() < a.nextReceipt {
		return
	}
	a.nextReceipt = a.env.Elapsed() + receiptEvery
	receipt := a.Status()
	if a.session == nil {
		receipt.Round, receipt.Based = a.newest.Header.Round, true
	}
	loop.Broadcast(a.env, a.env.Roster().Attesters(), &receipt)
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
	meters.ArchiveFewFiles.Set(fewFiles)
	meters.ArchiveMissing.Set(missing)
	meters.ArchiveLag.Set(lag)
	meters.ArchiveBaseless.Set(float64(status.Baseless))
	meters.ArchiveDamaged.Set(damaged)
}
