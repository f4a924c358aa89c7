package rollback

import (
	"errors"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A copy of a whole network may be an old one, though every node answers. Every round needs five certifiers,
// so the rule is theirs, and holds whoever asks for the vote and whatever becomes of the replicas:
//
// A certifier on copied data votes for nobody until it has vouchers, or its operator's word, or most of
// shard 0 has come through its wait. It starts all the same, so that rosters can be changed.
//
// A replica therefore comes through beside such certifiers only on evidence of its own. A copied one needs the
// word, or an archive that cannot be part of the copy. If it came with no archive, a node that has outrun
// the copy will do. A new one has none, and waits for the certifiers.

// copiedArchiveFile holds the place of the archive, if any, that the roster named when a replica first found its data to be a copy.
const copiedArchiveFile = "copied-archive"

// needsWord reports whether this is a certifier on copied data for which neither peers nor its operator have vouched.
func (g *Gate) needsWord(p *poll) bool {
	return g.role == roster.Certifier && g.standing == copied && !p.vouched() && !g.waived(theVouchers)
}

// withholdsVotes reports whether this is a copied certifier that has started, and may not vote yet.
func (g *Gate) withholdsVotes() bool { return g.leaders != nil && g.standing == copied }

// awaitWord runs each tick while the certifier withholds its votes.
func (g *Gate) awaitWord() {
	g.word.look()
	g.word.ask([]string{theVouchers})
	g.trustLeadersIfFree()
}

const withholding = "this certifier's data is a copy, and may be an old one, so it votes only once shard 0 has gone on. " +
	"If that is lost, and the network has not run since the copy was made, use " + lastResort

// awaitsCertifiers reports whether this is a new replica of an old network, too few of whose certifiers may vote.
func (g *Gate) awaitsCertifiers(known uint64) bool {
	if g.role != roster.Aggregator || g.standing != unproven || g.waived(theVouchers) || known == 0 {
		return false
	}
	return g.poll.count(g.env.Roster().Certifiers(), func(_ string, a *Answer) bool { return !a.InDoubt() }) < certifiersNeeded
}

// InDoubt reports whether a certifier cannot vouch for its data, and has not been let go on with it.
func (a *Answer) InDoubt() bool { return !a.Proven && !a.Running }

// noteCopiedArchive sets copiedArchive. It is stored, or else `archive set` and a restart would hide the change.
func (g *Gate) noteCopiedArchive() {
	place, err := disk.ReadFile(g.env.FS, copiedArchiveFile)
	switch {
	case err == nil:
		g.copiedArchive = string(place)
	case !errors.Is(err, fs.ErrNotExist):
		g.copiedArchive = "a place that cannot be read"
	default:
		g.copiedArchive = g.env.Roster().Archive
		if err := disk.WriteFile(g.env.FS, copiedArchiveFile, []byte(g.copiedArchive)); err != nil { // a full disk must not stop the start
			g.env.Log.Warn("cannot record which archive this copy came with", "error", err)
		}
	}
}

// doubtOfArchive says why a copied replica cannot go by the archive at a place, or by none, if it cannot.
// A few peers on their original files do not end the doubt, as they may not have run since the copy was made.
func (g *Gate) doubtOfArchive(place string) string {
	switch {
	case g.role != roster.Aggregator || g.standing != copied || g.poll.vouched():
		return ""
	case place != "" && g.cfg.SharesFolder != nil && g.cfg.SharesFolder(place):
		return "cannot go by the archive, which is a folder and may be part of the same copy"
	case g.copiedArchive != "" && place != g.copiedArchive:
		return "cannot tell whether the network ran on, as the archive has been moved or stopped since"
	case g.poll.outrun():
		return ""
	case g.copiedArchive == "":
		return "cannot tell whether the network ran on, as the copy was made with no archive"
	}
	return g.poll.doubtOfBucket(g.archive.current())
}

// doubtOfBucket says why a copy cannot go by the archive that it came with, though that is no part of it. A replica's answer
// includes the archive's newest round, so any that is on its original files may be the holder, from which the copies go on.
func (p *poll) doubtOfBucket(found archived) string {
	mayBeHolder := func(name string, a *Answer) bool {
		peer, _ := p.env.Roster().Node(name)
		return a.Proven && peer.Role == roster.Aggregator
	}
	switch own, last := p.own.Round.Header.Round, found.newest.Round.Header.Round; {
	case own > 0 && found.reach == 0:
		return "cannot tell whether the network ran on, as the archive is empty"
	case last > own && p.afterTheCopy(last) && p.count(p.holders(), mayBeHolder) == 0:
		return "cannot tell how far the network ran on, as it may since have left this archive, which has later rounds: " +
			"start the nodes on their newest disks, or see `keelstone recover`"
	}
	return ""
}

// outrun reports whether a node on its original files has a round that was certified after the copy was made,
// so that it was not idle. A gateway or checker does not count, as it cannot tell whether it is a copy.
func (p *poll) outrun() bool {
	var original uint64
	copies := p.own.Round.Header.Round
	for _, peer := range p.holders() {
		answer := p.answerOf(peer)
		shown, ok := p.shown[peer.Name]
		switch {
		case answer == nil || !peer.Role.KeepsRounds():
		case answer.Proven && ok && inOffice(shown) && p.credible(shown):
			original = max(original, shown.Round.Header.Round)
		case peer.Role == roster.Aggregator && answer.InDoubt():
			copies = max(copies, answer.Latest.Round.Header.Round)
		}
	}
	return original > copies && p.afterTheCopy(original)
}

// afterTheCopy reports whether a round was certified after the certifiers were copied. They start, and learn
// the round, so it goes by their locks. Five rule out a round that was certified just as the network stopped.
func (p *poll) afterTheCopy(round uint64) bool {
	return p.count(p.env.Roster().Certifiers(), func(_ string, a *Answer) bool { return !a.Proven && a.Locked < round }) >= proof.Quorum
}
