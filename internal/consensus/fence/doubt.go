package fence

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// A certifier on empty, restored or copied data may have forgotten a claim or a mark. Its registry is then in doubt, and
// serves no shard until five intact peers have briefed it. If there are not that many, its operator can
// let it go on. The only trace of an accepted spend may then be on one replica, and which one cannot be told.
//
// So the doubt is then confined to the shards: the registry asks every replica where its log ends, and serves a shard only
// once all have answered. It grants no term that one of the others has entered, nor to a log that is shorter than another. It
// notes no mark of a term that one has left. The first mark that it does note covers all that it forgot of that shard.
//
// An entry may pass from one replica to another while disks are swapped. So the answers count only if all were asked for
// while the same processes ran, and a claim only if it is from the process that answered.

// awaitedFor is how long a shard that was turned away counts as waiting. Its replicas try more often than that.
const awaitedFor = 5 * time.Second

type doubt struct {
	nonce         uint64
	tails         map[string]Tail          // each replica's latest answer
	steadySince   map[uint16]time.Duration // when a new process of each shard was last heard
	heardAt       map[string]time.Duration // when that came
	waivedFrom    map[string]time.Duration
	blockingSince map[string]time.Duration // when each replica first kept a claim from being served
	only          []uint16                 // if set, the shards to which the doubt is confined
	noted         map[uint16]Record        // the first of each shard that is no longer in doubt
	turnedAway    map[uint16]time.Duration // when each shard last was
}

// Doubt says that the stored records may be older than what this seat has signed.
func (r *Registry) Doubt(nonce uint64) {
	for _, h := range r.holders {
		h.bounded = false
	}
	r.doubt = &doubt{
		nonce: nonce, steadySince: map[uint16]time.Duration{}, tails: map[string]Tail{}, heardAt: map[string]time.Duration{}, waivedFrom: map[string]time.Duration{},
		blockingSince: map[string]time.Duration{}, noted: map[uint16]Record{}, turnedAway: map[uint16]time.Duration{},
	}
}

// GoWithout names the nodes that the seat's operator has given up. A replica among them counts only while it answers.
// After a full stop it gets some seconds more, since the same command may have let it start.
func (r *Registry) GoWithout(names []string, afterFullStop bool) {
	if r.doubt == nil {
		return
	}
	from := r.env.Elapsed()
	if afterFullStop {
		from += awaitedFor
	}
	for _, name := range names {
		if _, known := r.doubt.waivedFrom[name]; !known {
			r.doubt.waivedFrom[name] = from
		}
	}
}

func (r *Registry) givenUp(replica string) bool {
	from, waived := r.doubt.waivedFrom[replica]
	return waived && r.env.Elapsed() >= from && r.givesNoTail(replica)
}

func (r *Registry) givesNoTail(replica string) bool {
	at, heard := r.doubt.heardAt[replica]
	return !heard || r.env.Elapsed()-at >= awaitedFor
}

// EndDoubt says that the records that have been merged cover all that this seat has signed.
func (r *Registry) EndDoubt() { r.doubt = nil }

func (r *Registry) doubts(shard uint16) bool {
	if r.doubt == nil {
		return false
	}
	_, noted := r.doubt.noted[shard]
	return !noted && (r.doubt.only == nil || slices.Contains(r.doubt.only, shard))
}

// Confine limits the doubt to some shards. The caller stores Confined, and so keeps the doubt through a
// restart. Those shards then no longer hold up Recovered, which would take as long as one of them is down.
func (r *Registry) Confine(shards []uint16) {
	if r.doubt != nil && r.doubt.only == nil {
		r.doubt.only = shards
	}
}

// LacksPeers reports whether the registry is in doubt, and serves no shard whatever the replicas say.
func (r *Registry) LacksPeers() bool { return r.doubt != nil && r.doubt.only == nil }

// Confined lists those of them that are still in doubt.
func (r *Registry) Confined() []uint16 {
	if r.doubt == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.doubt.only), func(shard uint16) bool { return !r.doubts(shard) })
}

// AskTails asks the replicas of the shards in doubt. Call it a few times a second.
func (r *Registry) AskTails() {
	nodes := r.env.Roster()
	for _, shard := range nodes.Shards() {
		if r.state == active && r.doubts(shard) && !r.LacksPeers() {
			loop.Broadcast(r.env, nodes.Replicas(shard), &TailRequest{Nonce: r.doubt.nonce, Sent: r.env.Elapsed()})
		}
	}
}

func (r *Registry) takeTail(from roster.Node, m *Tail) {
	d := r.doubt
	if d == nil || m.Nonce != d.nonce {
		return
	}
	if m.Process != d.tails[from.Name].Process {
		d.steadySince[from.Shard] = r.env.Elapsed()
	}
	d.tails[from.Name], d.heardAt[from.Name] = *m, r.env.Elapsed()
}

func (r *Registry) takeUnopened(from roster.Node) {
	if r.doubt != nil {
		r.doubt.heardAt[from.Name] = r.env.Elapsed()
	}
}

// allTails reports whether every replica of a claim's shard has answered, and fits beside its owner.
func (r *Registry) allTails(c Claim, fits func(own, other Tail) bool) bool {
	if !r.doubts(c.Shard) {
		return true
	}
	if r.LacksPeers() {
		return false
	}
	tails := r.doubt.tails
	for _, replica := range r.env.Roster().Replicas(c.Shard) {
		if r.givenUp(replica.Name) {
			continue
		}
		tail, heard := tails[replica.Name]
		heard = heard && tail.Sent >= r.doubt.steadySince[c.Shard]
		if own := replica.Name == c.Owner(); !heard || own && tail.Process != c.Nonce || !own && !fits(tails[c.Owner()], tail) {
			r.doubt.turnedAway[c.Shard] = r.env.Elapsed()
			r.doubt.blockingSince[replica.Name] = cmp.Or(r.doubt.blockingSince[replica.Name], r.env.Elapsed())
			return false
		}
	}
	return true
}

func (r *Registry) mayGrant(c Claim) bool {
	return r.allTails(c, func(own, other Tail) bool { return c.Term > other.Term && own.Last.Compare(other.Last) >= 0 })
}

func (r *Registry) mayNote(c Claim) bool {
	return r.allTails(c, func(_, other Tail) bool { return c.Term >= other.Term })
}

// Awaited names the replicas whose silence keeps this certifier from serving a shard that asks it to.
func (r *Registry) Awaited() []string {
	return r.ofUnservedShards(func(replica string) bool {
		_, waived := r.doubt.waivedFrom[replica]
		return r.givesNoTail(replica) && !waived
	})
}

// Blocking names the replicas that run, and have done the same for some seconds: by a longer log, or one that they have yet to open.
func (r *Registry) Blocking() []string {
	return r.ofUnservedShards(func(replica string) bool {
		since, blocks := r.doubt.blockingSince[replica]
		return blocks && r.env.Elapsed()-since >= awaitedFor && !r.givesNoTail(replica)
	})
}

func (r *Registry) ofUnservedShards(such func(replica string) bool) (names []string) {
	if r.doubt == nil {
		return nil
	}
	for _, replica := range r.env.Roster().Aggregators() {
		at, asks := r.doubt.turnedAway[replica.Shard]
		if asks && r.doubts(replica.Shard) && r.env.Elapsed()-at < awaitedFor && such(replica.Name) {
			names = append(names, replica.Name)
		}
	}
	return names
}

// Recovered reports whether the disk has a record of each shard that covers all that this seat may have forgotten. Hearsay
// is not stored. It is made good once three peers vouch for it, or the shard's leader sends as high a mark.
func (r *Registry) Recovered() bool {
	r.reconsiderIfNew()
	return !slices.ContainsFunc(r.env.Roster().Shards(), func(shard uint16) bool {
		stored := r.stored.of(shard)
		needed := stored.raisedTo(r.hearsay.believed[shard])
		if r.doubt != nil {
			needed = needed.raisedTo(r.doubt.noted[shard])
		}
		_, contested := r.rival(stored)
		forgot := r.forgotPast(shard, stored.Noted) && !r.doubts(shard) && !r.ended(stored.Claim)
		return r.LacksPeers() || needed != stored || contested || forgot
	})
}
