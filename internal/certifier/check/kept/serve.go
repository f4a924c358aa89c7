package kept

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func init() {
	wire.Register[Request]()
	wire.Register[Page]()
}

// PageSpends bounds the spends in a Page. Tests make it small.
var PageSpends = 12_000

// Request asks for the spends of the slice that took a shard's range from some
// roots to others in a round. Only the operator sends it.
type Request struct {
	Shard         uint16
	Round         uint64
	Before, After proof.Hash // as in an attest.Fact
	Skip          uint64     // spends that earlier pages have brought
}

// Page answers a Request. Its spends are in no useful order.
type Page struct {
	Request Request
	Total   uint64 // spends in the slice; zero if it is not kept here
	Spends  spendbatch.Batch
}

// maxHead bounds the record of a head.
const maxHead = 1 << 10

// stored is where a step's spends lie.
type stored struct {
	head
	file   string
	offset int64
}

// serve gives no answer if a file cannot be read, since "not kept here" might be wrong.
func (k *Slices) serve(to roster.Node, m *Request) {
	if k.serving {
		return
	}
	var names []string
	if s := k.shards[m.Shard]; s != nil {
		names = s.copiesOf(m.Round).names
	}
	var page *Page
	var err error
	k.serving = true
	k.env.Go(func() { page, err = readPage(k.env.FS, names, m) }, func() {
		k.serving = false
		if err != nil {
			k.env.Log.Error("cannot read the kept spends", "shard", m.Shard, "round", m.Round, "error", err)
			return
		}
		k.env.Send(to.Name, page)
	})
}

// readPage is a job. It reads the whole slice, so that every page passes over the same damage.
func readPage(files disk.FS, names []string, m *Request) (*Page, error) {
	steps, err := readHeads(files, names, m)
	if err != nil {
		return nil, err
	}
again:
	for {
		page := &Page{Request: *m}
		for _, step := range stepsTo(steps, m.After) {
			spends, err := step.read(files)
			if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, io.EOF) { // another copy may be whole
				steps = slices.DeleteFunc(steps, func(other stored) bool { return other == step })
				continue again
			}
			if err != nil {
				return nil, err
			}
			for _, spend := range spends.All() {
				if page.Total >= m.Skip && page.Total-m.Skip < uint64(PageSpends) {
					page.Spends = append(page.Spends, spend...)
				}
				page.Total++
			}
		}
		return page, nil
	}
}

// readHeads lists the steps of the slices that start as a request's does. Each comes after those that it could follow.
func readHeads(files disk.FS, names []string, m *Request) (steps []stored, err error) {
	for _, name := range names {
		err := scan(files, name, func(f disk.File, offset int64) (int64, error) {
			record, err := disk.ReadRecordAt(f, offset, maxHead)
			if err != nil {
				return 0, err
			}
			step := stored{file: name, offset: offset + disk.RecordHeader + int64(len(record))}
			if err := wire.Unpack(headVersion, record, &step.head); err != nil {
				return 0, err
			}
			if step.Fact.Round == m.Round && step.Fact.Before == m.Before {
				steps = append(steps, step)
			}
			return step.offset + disk.RecordHeader + int64(step.Size), nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(steps, func(a, b stored) int { return cmp.Compare(a.Fact.Added, b.Fact.Added) })
	return steps, nil
}

// stepsTo returns the steps of a slice that ends at some roots, in order, or none.
func stepsTo(steps []stored, after proof.Hash) []stored {
	paths := map[proof.Hash][]stored{}
	for _, step := range steps {
		before, reached := paths[step.From.After]
		if paths[step.Fact.After] == nil && (reached || step.From.Added == 0) {
			paths[step.Fact.After] = append(slices.Clip(before), step)
		}
	}
	return paths[after]
}

func (s stored) read(files disk.FS) (spendbatch.Batch, error) {
	f, err := files.Open(s.file)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return disk.ReadRecordAt(f, s.offset, s.Size)
}
