package stash

import (
	"slices"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// earlierRecord is what the files of format 7 hold, for all shards together. Leaders then sent an absence proof for each spend.
type earlierRecord struct {
	Shard uint16
	Parts []struct {
		Head struct {
			carry.Head
			Witness []byte
		}
		Leaves []byte
	}
	Absences, Receipts []struct {
		Head struct {
			Position proof.Position
			Deadline uint64
		}
		Data []byte
	}
}

const earlierVersion = 1

// convert stores such a file's contents again, and deletes it once they are synced. It calls next without waiting for that,
// or a full disk would keep the seat from answering with what it can.
func (s *Stash) convert(f *file, next func()) {
	var records []earlierRecord
	var err error
	s.env.Go(func() { records, err = readEarlier(s.env.FS, f.name) }, func() {
		s.noteUnread(f.name, err)
		f.busy = false
		for _, r := range records {
			s.addEarlier(r)
		}
		unsynced := slices.Collect(s.allSeries)
		left := len(unsynced)
		for _, series := range unsynced {
			series.sync(func() {
				if left--; left == 0 && err == nil {
					s.env.Go(func() {
						remove(s.env.FS, f.name)
						_ = s.env.FS.SyncDir(Dir) // or else it is converted twice, which does no harm
					}, nil)
				}
			})
		}
		next()
	})
}

func readEarlier(files disk.FS, name string) (records []earlierRecord, err error) {
	f, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := disk.ReadAll(f)
	for err == nil && len(data) > 0 {
		var packed []byte
		var r earlierRecord
		if packed, data, err = disk.ReadRecord(data); err == nil {
			err = wire.Unpack(earlierVersion, packed, &r)
		}
		if err == nil {
			records = append(records, r)
		}
	}
	return records, err
}

func (s *Stash) addEarlier(r earlierRecord) {
	for _, p := range r.Parts {
		body := carry.Body{Witness: p.Head.Witness}
		for raw := range slices.Chunk(p.Leaves, proof.LeafSize) {
			body.Leaves = append(body.Leaves, proof.DecodeLeaf(raw))
		}
		s.AddPart(r.Shard, p.Head.Head, body)
	}
	for _, m := range r.Absences {
		body := carry.Body{Absences: m.Data}
		for id := range wire.Branches(m.Data) {
			body.Leaves = append(body.Leaves, proof.Leaf{ID: id})
		}
		slices.SortFunc(body.Leaves, func(a, b proof.Leaf) int { return a.ID.Compare(b.ID) })
		slice := carry.Slice{Round: wire.LoggedIn(m.Head.Deadline) + 1, Build: uint64(s.stamp())} // each is a slice of its own
		s.AddPart(r.Shard, carry.Head{Slice: slice, Last: proof.Subtrees - 1}, body)
	}
	for _, m := range r.Receipts {
		entry := wire.EntryReceipts{Position: m.Head.Position, Deadline: m.Head.Deadline}
		for digest := range slices.Chunk(m.Data, proof.HashSize) { // a receipt is now the start of that digest
			entry.Data = append(entry.Data, digest[:min(len(digest), wire.ReceiptSize)]...)
		}
		s.shard(r.Shard).receipts.add(receiptsRecord(&wire.Receipts{Bulk: wire.Bulk{Data: entry.Append(nil)}}))
	}
}
