package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

// database is Pebble, tuned for this load. It has no write-ahead log, since the
// log of spends plays that part, and no compression, since hashes are random.
// Filters are built only if it gets point reads.
type database struct {
	*pebble.DB
	options *pebble.Options
	dir     string
}

func openDatabase(dir string, pointReads bool) (*database, error) {
	options := &pebble.Options{
		FormatMajorVersion:          pebble.FormatNewest,
		DisableWAL:                  true,
		CacheSize:                   512 << 20, // memtables are charged to it
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       16,
		LBaseMaxBytes:               512 << 20,
		MaxOpenFiles:                10_000,
		CompactionConcurrencyRange:  func() (int, int) { return 2, 6 },
		Logger:                      quiet{pebble.DefaultLogger},
	}
	options.TargetFileSizes[0] = 16 << 20
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if pointReads {
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	}
	options.EnsureDefaults()
	db, err := pebble.Open(filepath.Join(dir, "db"), options)
	return &database{db, options, dir}, err
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// setter stores one key.
type setter func(key, value []byte) error

// ingest loads each subtree's sorted keys straight into the bottom level, which
// is the best shape that the database can be in.
func (d *database) ingest(produce func(subtree uint8, set setter) error) error {
	return eachSubtree(256, 8, func(subtree uint8) error {
		path := filepath.Join(d.dir, fmt.Sprintf("%d.sst", subtree))
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 4 << 20})
		w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(len(d.options.Levels)-1, d.TableFormat()))
		if err := errors.Join(produce(subtree, w.Set), w.Close()); err != nil {
			return err
		}
		return d.Ingest(context.Background(), []string{path})
	})
}

// update commits the keys that write sets as one batch.
func (d *database) update(write func(setter) error) error {
	batch := d.NewBatch()
	err := write(func(key, value []byte) error { return batch.Set(key, value, nil) })
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}

func (d *database) status() string {
	m := d.Metrics()
	return fmt.Sprintf("%.1f GB on disk, %d sorted runs", float64(m.DiskSpaceUsage())/1e9, m.ReadAmp())
}

func (d *database) close() error { return d.Close() }

func (d *database) settle() {
	for m := d.Metrics(); m.Compact.NumInProgress+m.Flush.NumInProgress > 0; m = d.Metrics() {
		time.Sleep(100 * time.Millisecond)
	}
}

// setLeaves stores each leaf's payload and round under its ID.
func setLeaves(set setter, leaves []proof.Leaf) error {
	value := make([]byte, 0, 48)
	for i := range leaves {
		if err := set(leaves[i].ID[:], binary.AppendUvarint(append(value, leaves[i].Payload[:]...), leaves[i].Round)); err != nil {
			return err
		}
	}
	return nil
}

// eachLeaf visits the leaves under a prefix of up to 64 bits.
func eachLeaf(it *pebble.Iterator, prefix uint64, bits int, visit func(proof.Leaf)) error {
	free := uint64(math.MaxUint64) >> bits
	low := binary.BigEndian.AppendUint64(nil, prefix&^free)
	var high []byte
	if prefix|free != math.MaxUint64 {
		high = binary.BigEndian.AppendUint64(nil, prefix|free+1)
	}
	it.SetBounds(low, high)
	for ok := it.First(); ok; ok = it.Next() {
		value := it.Value()
		round, _ := binary.Uvarint(value[32:])
		visit(proof.Leaf{ID: proof.Hash(it.Key()), Payload: proof.Hash(value), Round: round})
	}
	return it.Error()
}

// pebbleLeaves is Pebble in the leaf store's place.
type pebbleLeaves struct{ *database }

func openPebbleLeaves(c config) (engine, error) {
	db, err := openDatabase(c.dir, false)
	return pebbleLeaves{db}, err
}

func (e pebbleLeaves) load(g genesis.Generated) error {
	return e.ingest(func(subtree uint8, set setter) error {
		return g.Scan(subtree, func(leaves []proof.Leaf) error { return setLeaves(set, leaves) })
	})
}

func (e pebbleLeaves) insert(_ uint64, leaves []proof.Leaf) error {
	return e.update(func(set setter) error { return setLeaves(set, leaves) })
}

func (e pebbleLeaves) readBucket(prefix proof.Hash, bits int, _ uint64, dst []proof.Leaf) ([]proof.Leaf, error) {
	it, err := e.NewIter(nil)
	if err != nil {
		return nil, err
	}
	err = eachLeaf(it, binary.BigEndian.Uint64(prefix[:]), bits, func(leaf proof.Leaf) { dst = append(dst, leaf) })
	return dst, errors.Join(err, it.Close())
}

func (e pebbleLeaves) scan(subtree uint8, _ uint64, visit func([]proof.Leaf) error) error {
	it, err := e.NewIter(nil)
	if err != nil {
		return err
	}
	var batch []proof.Leaf
	for second := 0; second < 256 && err == nil; second++ {
		batch = batch[:0]
		err = eachLeaf(it, uint64(subtree)<<56|uint64(second)<<48, 16, func(leaf proof.Leaf) { batch = append(batch, leaf) })
		if err == nil {
			err = visit(batch)
		}
	}
	return errors.Join(err, it.Close())
}
