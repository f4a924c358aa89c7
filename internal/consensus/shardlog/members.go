package shardlog

import pb "go.etcd.io/raft/v3/raftpb"

// countNewcomers counts the replicas that a newer roster has added to the shard.
//
// Raft changes its members through the log, so that any two majorities meet.
// This log does not rely on that: the certifiers give each term one leader, and
// only a leader that holds every marked entry. So each replica goes by the
// roster that it has, and a newcomer is no different from a replica that has
// lost its disk. The size of a majority decides only how many copies of an
// entry there are before it is marked.
func (l *Log) countNewcomers() {
	newest := l.env.Roster()
	if l.closed || newest == l.roster {
		return
	}
	l.roster = newest
	for _, n := range newest.Replicas(l.config.Shard) {
		if n.Index < len(l.names) {
			continue
		}
		l.env.Log.Info("the shard has a new replica", "name", n.Name)
		l.names = append(l.names, n.Name)
		l.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(raftID(n.Index))})
	}
	l.drain()
	l.reviewMandate()
}
