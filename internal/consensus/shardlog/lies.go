package shardlog

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/fault"
)

// markFalsely is a lie that tests can make any replica tell: it claims the next term,
// and marks an entry of it that no log holds. Without the faults build tag it does nothing.
func (l *Log) markFalsely() {
	if !fault.Active("log.false-mark") {
		return
	}
	network := l.env.Network.ID
	claim := fence.SignClaim(network, l.env.Key, l.config.Shard, l.takenTerm()+1, uint8(l.self), l.nonce+1)
	mark := fence.SignMark(network, l.env.Key, claim, l.wal.Last().Index+1000, l.wal.Link(l.wal.Last().Index))
	loop.Broadcast(l.env, l.env.Roster().Certifiers(), &fence.Note{Claim: claim, Mark: mark})
}
