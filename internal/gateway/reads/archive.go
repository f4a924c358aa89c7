package reads

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// An archive lags once it is behind by more than this long, and this many rounds.
const maxArchiveLag, maxArchiveRounds = 10 * time.Second, 3

// archiveStatus sums up what the replicas say of the archive.
func (s *Service) archiveStatus(t *netview.Tip) *pb.Archive {
	place := s.config.Roster().Archive
	if place == "" {
		return &pb.Archive{State: "none", Detail: "a shard that loses all its disks leaves no copy of its leaves; see `keelstone archive set`"}
	}
	replicas := s.config.View.Nodes.Live(func(r *netview.Report) bool { return r.Node.Role == roster.Aggregator })
	holdToRounds(place, replicas, s.config.Roster().IsCandidate)
	status := sumUpArchive(place, t.Newest.Round(), t.Cut, replicas, s.config.Network.RoundLength)
	if s.config.View.Chain.Paused() && status.State == "current" && status.Round < t.Newest.Round() { // its lag will not grow
		status.State, status.Detail = "lagging", fmt.Sprintf("rounds are paused, and those after round %d have not been read back", status.Round)
	}
	return status
}

// holdToRounds lets no replica say more than the best-informed candidate does, since only those read the rounds back.
func holdToRounds(place string, replicas []netview.Report, isCandidate func(name string) bool) {
	round, based := uint64(0), false
	for _, r := range replicas {
		if r.Archived.Place == place && r.Archived.OfRounds && isCandidate(r.Node.Name) {
			round, based = max(round, r.Archived.Round), based || r.Archived.Based
		}
	}
	for i := range replicas {
		known := &replicas[i].Archived
		known.Round, known.Based, known.Unread = min(known.Round, round), known.Based && based, known.Unread || round == 0 && known.Round > 0
	}
}

// sumUpArchive takes each shard as its best-informed replica has it, which is any
// that knows of something missing, and the network as its worst shard.
// What a replica says of another place counts for nothing.
func sumUpArchive(place string, newest uint64, cut proof.Cut, replicas []netview.Report, roundLength time.Duration) *pb.Archive {
	status := &pb.Archive{State: "current", Round: newest}
	if len(cut) == 0 {
		status.State, status.Detail = "unknown", "no shard has reported yet"
	}
	allowed := max(maxArchiveRounds, uint64(maxArchiveLag/roundLength))
	var slowest uint16
	var damage, unheard string
	for _, span := range cut {
		round, based, baseless := uint64(0), false, false
		answers, looks, read := false, false, false
		for _, r := range replicas {
			answers = answers || r.Node.Shard == span.Shard
			if r.Node.Shard != span.Shard || r.Archived.Place != place {
				continue
			}
			looks, read = true, read || !r.Archived.Unread
			round, based = max(round, r.Archived.Round), based || r.Archived.Based
			baseless = baseless || r.Archived.Baseless > 0
			switch {
			case r.Archived.Hole == "":
			case r.Archived.Based: // no recovery needs it
				damage = cmp.Or(damage, fmt.Sprintf("%s found this, which once the logs are trimmed only a copy can mend: %s", r.Node.Name, r.Archived.Hole))
			default:
				damage = fmt.Sprintf("%s found this, and is mending it and checking the rest: %s", r.Node.Name, r.Archived.Hole)
			}
		}
		if !answers || !read && newest > allowed { // which does not mean that it lacks them all
			unheard = fmt.Sprintf("%s; `keelstone archive check` reads the archive itself", whyUnread(span.Shard, answers, looks))
			continue
		}
		if round < status.Round {
			status.Round, slowest = round, span.Shard
		}
		switch {
		case baseless:
			status.State, status.Detail = "copying", fmt.Sprintf("shard %d cannot be restored until its base is written", span.Shard)
		case !based:
			status.State, status.Detail = "copying", fmt.Sprintf("no replica of shard %d has yet read back all that a recovery needs", span.Shard)
		}
	}
	behind := newest - status.Round
	if unheard != "" {
		status.State, status.Detail, status.Round = "unknown", unheard, 0
	}
	if behind > allowed {
		status.State, status.Detail = "lagging", fmt.Sprintf("shard %d is %d rounds behind", slowest, behind)
		status.Shard = new(uint32(slowest))
	}
	if damage != "" {
		status.State, status.Detail = "damaged", damage
	}
	if status.Detail == "" && slices.ContainsFunc(replicas, func(r netview.Report) bool { return r.Archived.Place == place && r.Archived.FewFiles }) {
		status.Detail = "its file system is running out of inodes (see `df -i`), and all writes there will then fail: run `keelstone archive prune`, or move the archive"
	}
	return status
}

// whyUnread says why no replica of a shard can tell how much of it is archived.
func whyUnread(shard uint16, answers, looks bool) string {
	switch {
	case !answers:
		return fmt.Sprintf("no replica of shard %d answers, so nothing says how much of it is archived", shard)
	case !looks:
		return fmt.Sprintf("no replica of shard %d has started to use it yet", shard)
	}
	return fmt.Sprintf("no replica of shard %d has read it since starting; if that lasts, their logs say why", shard)
}
