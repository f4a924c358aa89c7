package kept

import (
	"io/fs"
	"maps"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// maxRound bounds the record of a round, with 256 shards.
const maxRound = 1 << 20

// Serve answers the operator or a replica. It gives no answer if a file cannot be read.
func (k *Rounds) Serve(from roster.Node, m *wire.RoundsRequest) {
	if from.Role != roster.Operator && from.Role != roster.Aggregator || k.serving[from.Name] {
		return
	}
	r := &roundReader{files: k.env.FS, lastOf: k.series.lastOf, names: map[uint64][]string{}, unsaved: k.unsaved, newest: k.newest}
	for _, f := range k.series.from(m.From) {
		r.names[f.last] = append(r.names[f.last], f.name)
	}
	var reply *wire.Recent
	var err error
	k.serving[from.Name] = true
	k.env.Go(func() { reply, err = r.answer(m) }, func() {
		delete(k.serving, from.Name)
		if err != nil {
			k.env.Log.Error("cannot read the kept rounds", "from", m.From, "error", err)
			return
		}
		k.env.Send(from.Name, reply)
	})
}

// roundReader is a job's view of the kept rounds.
type roundReader struct {
	files   disk.FS
	lastOf  func(round uint64) uint64
	names   map[uint64][]string // of the files, by their last round
	unsaved []chain.Round
	newest  chain.Round
}

// answer returns the first rounds from the one that is asked for, with holes where they were missed.
func (r *roundReader) answer(m *wire.RoundsRequest) (*wire.Recent, error) {
	lasts := slices.Collect(maps.Keys(r.names))
	for _, round := range r.unsaved {
		lasts = append(lasts, r.lastOf(round.Header.Round))
	}
	slices.Sort(lasts)
	reply, count := new(wire.Recent), min(m.Count, wire.MaxRecent)
	for _, last := range slices.Compact(lasts) {
		if len(reply.Rounds) >= count {
			break
		}
		rounds, err := r.read(last)
		if err != nil {
			return nil, err
		}
		for _, number := range slices.Sorted(maps.Keys(rounds)) {
			if number >= m.From && len(reply.Rounds) < count {
				reply.Rounds = append(reply.Rounds, rounds[number])
			}
		}
	}
	if n := len(reply.Rounds); n > 0 && reply.Rounds[n-1].Header.Round < r.newest.Header.Round {
		reply.Tie = r.tie(reply.Rounds[n-1].Block)
	}
	return reply, nil
}

// read returns the rounds of the files that end with one, by number. Of two with one number, the later counts.
func (r *roundReader) read(last uint64) (map[uint64]chain.Round, error) {
	rounds := map[uint64]chain.Round{}
	for _, name := range r.names[last] {
		err := scan(r.files, name, func(f disk.File, offset int64) (int64, error) {
			record, err := disk.ReadRecordAt(f, offset, maxRound)
			var round chain.Round
			if err == nil {
				err = wire.Unpack(roundVersion, record, &round)
			}
			if err == nil {
				rounds[round.Header.Round] = round
			}
			return offset + disk.RecordHeader + int64(len(record)), err
		})
		if err != nil {
			return nil, err
		}
	}
	for _, round := range r.unsaved {
		if r.lastOf(round.Header.Round) == last {
			rounds[round.Header.Round] = round
		}
	}
	return rounds, nil
}

// tie leads from a round to the newest. It is nil if a round that it needs cannot be had.
func (r *roundReader) tie(from chain.Block) *proof.Consistency {
	path, err := chain.HistoryPath(from, r.newest.Header.Round, func(number uint64) (chain.Block, error) {
		rounds, err := r.read(r.lastOf(number))
		round, found := rounds[number]
		if err == nil && !found {
			err = fs.ErrNotExist
		}
		return round.Block, err
	})
	if err != nil {
		return nil
	}
	return &proof.Consistency{From: from.Header, To: r.newest.Checkpoint(), Path: path}
}
