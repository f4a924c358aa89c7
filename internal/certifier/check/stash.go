package check

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// What a seat holds against a shard's death is too much to write all the time. So it is written only once a
// gateway says that the shard has stopped, and is then read back after a restart. Nothing waits for that, and
// nothing in it is trusted. A file that is damaged, or cannot be written, costs only this seat's help.

const (
	stashFolder   = "stash"
	stashName     = "%020d-%d-%d" // the certified round, the shard and the time
	stashVersion  = 1
	stashOverhead = 4 << 10 // for each item, so that tiny ones are bounded too
	// Files of about stashBytes are written stashPause apart, so that votes still get the disk.
	stashBytes = 4 << 20
	stashPause = 100 * time.Millisecond
	// stashReserve is left free for the spends that the seat must keep.
	stashReserve = 1 << 30
	// quietRounds with no new leaf bear a gateway out. One that lies cannot have a busy shard's witnesses written.
	quietRounds = 1
)

// stashed is one file.
type stashed struct {
	Shard    uint16
	Parts    []stashedPart
	Absences []stashedAbsences
	Receipts []stashedReceipts
}

// A message's bulk is not encoded with it.
type (
	stashedAbsences struct {
		Head wire.Absences
		Data []byte
	}
	stashedReceipts struct {
		Head wire.Receipts
		Data []byte
	}
	stashedPart struct {
		Head   carry.Part // with no leaves
		Leaves []byte
	}
)

// stash is a checker's files.
type stash struct {
	files   []stashFile
	written map[*byte]bool // the items in them, by their first bytes
	bytes   int
	busy    bool
}

type stashFile struct {
	name  string
	round uint64
	items []*byte
	bytes int
}

// note counts an item as one of a file's, and returns it.
func (s *stash) note(file *stashFile, item []byte) []byte {
	size := len(item) + stashOverhead
	file.items, file.bytes = append(file.items, &item[0]), file.bytes+size
	s.written[&item[0]], s.bytes = true, s.bytes+size
	return item
}

// onStopped writes what is not yet on the disk of a shard's receipts, absence proofs and witnesses.
func (c *Checker) onStopped(shard uint16) {
	if c.stash.busy || c.stash.bytes > c.cfg.CarriedBytes {
		return
	}
	receipts, absences, parts := c.tracer.receipts.Of(shard), c.carrier.absences.Of(shard), c.carrier.parts.Of(shard)
	if slices.ContainsFunc(parts, func(p carry.Part) bool { return p.CameIn+quietRounds > c.brief.Certified && len(p.Leaves) > 0 }) {
		return
	}
	file := stashFile{name: fmt.Sprintf(stashName, c.brief.Certified, shard, c.env.Now().UnixNano()), round: c.brief.Certified}
	leavesOut := func(data []byte) bool {
		if len(data) == 0 || file.bytes >= stashBytes || c.stash.written[&data[0]] {
			return true
		}
		c.stash.note(&file, data)
		return false
	}
	slices.Reverse(parts) // the newest are needed most
	receipts = slices.DeleteFunc(receipts, func(m *wire.Receipts) bool { return leavesOut(m.Data) })
	absences = slices.DeleteFunc(absences, func(m *wire.Absences) bool { return leavesOut(m.Data) })
	parts = slices.DeleteFunc(parts, func(p carry.Part) bool { return leavesOut(p.Witness) })
	if file.bytes == 0 {
		return
	}
	c.stash.busy = true
	c.env.Go(func() {
		if err := writeStash(c.env.FS, file.name, pack(shard, receipts, absences, parts)); err != nil {
			c.env.Log.Warn("cannot save what proves a stopped shard's spends", "shard", shard, "error", err)
		}
	}, func() {
		c.stash.files = append(c.stash.files, file)
		c.env.After(stashPause, func() {
			c.stash.busy = false
			c.onStopped(shard)
		})
	})
}

func pack(shard uint16, receipts []*wire.Receipts, absences []*wire.Absences, parts []carry.Part) []byte {
	s := stashed{Shard: shard}
	for _, m := range receipts {
		s.Receipts = append(s.Receipts, stashedReceipts{*m, m.Data})
	}
	for _, m := range absences {
		s.Absences = append(s.Absences, stashedAbsences{*m, m.Data})
	}
	for _, p := range parts {
		var leaves []byte
		for _, leaf := range p.Leaves {
			leaves = leaf.Append(leaves)
		}
		p.Leaves = nil
		s.Parts = append(s.Parts, stashedPart{p, leaves})
	}
	return disk.AppendRecord(nil, wire.Pack(stashVersion, s))
}

func writeStash(files disk.FS, name string, record []byte) error {
	if free, err := files.Free(); err != nil || free < stashReserve {
		return errors.Join(err, disk.ErrFull)
	}
	if err := files.MkdirAll(stashFolder); err != nil {
		return err
	}
	return disk.Replace(files, path.Join(stashFolder, name), func(f disk.File) error {
		_, err := f.WriteAt(record, 0)
		return err
	})
}

// loadStash reads what earlier runs have written.
func (c *Checker) loadStash() {
	c.stash.written = map[*byte]bool{}
	names, err := c.env.FS.List(stashFolder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.env.Log.Warn("cannot list what proves a stopped shard's spends", "error", err)
	}
	if len(names) == 0 {
		return
	}
	read := make([]stashed, len(names))
	c.env.Go(func() {
		for i, name := range names {
			read[i] = readStash(c.env, name)
		}
	}, func() {
		for i, name := range names {
			c.unpack(name, read[i])
		}
	})
}

func readStash(env loop.Env, name string) (s stashed) {
	var data []byte
	f, err := env.FS.Open(path.Join(stashFolder, name))
	if err == nil {
		defer f.Close()
		data, err = disk.ReadAll(f)
	}
	if err == nil {
		data, _, err = disk.ReadRecord(data)
	}
	if err == nil {
		err = wire.Unpack(stashVersion, data, &s)
	}
	if err != nil {
		env.Log.Warn("cannot read what proves a stopped shard's spends", "file", name, "error", err)
		return stashed{}
	}
	return s
}

func (c *Checker) unpack(name string, s stashed) {
	file := stashFile{name: name}
	_, _ = fmt.Sscanf(name, "%d", &file.round) // a stray file counts as old
	for _, r := range s.Receipts {
		r.Head.Data = c.stash.note(&file, r.Data)
		c.tracer.keep(s.Shard, &r.Head)
	}
	for _, a := range s.Absences {
		a.Head.Data = c.stash.note(&file, a.Data)
		c.carrier.absences.Add(s.Shard, &a.Head)
	}
	for _, p := range s.Parts {
		c.stash.note(&file, p.Head.Witness)
		for raw := range slices.Chunk(p.Leaves, proof.LeafSize) {
			p.Head.Leaves = append(p.Head.Leaves, proof.DecodeLeaf(raw))
		}
		c.carrier.parts.Add(s.Shard, p.Head, p.Head.Size())
	}
	c.stash.files = append(c.stash.files, file)
}

// forgetStash deletes the files that can prove nothing more.
func (c *Checker) forgetStash(certified uint64) {
	var old []string
	c.stash.files = slices.DeleteFunc(c.stash.files, func(f stashFile) bool {
		if f.round+carriedRounds >= certified {
			return false
		}
		for _, item := range f.items {
			delete(c.stash.written, item)
		}
		old, c.stash.bytes = append(old, f.name), c.stash.bytes-f.bytes
		return true
	})
	if len(old) > 0 {
		c.env.Go(func() {
			for _, name := range old {
				_ = c.env.FS.Remove(path.Join(stashFolder, name)) // or else after the next start
			}
		}, nil)
	}
}
