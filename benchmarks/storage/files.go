package main

import (
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/genesis"
	"keelstone.example/keelstone/proof"
)

// filesEngine stores nothing useful. It makes the writes that the leaf store
// would if each run were a file: 64 files of 1.6 MB made, synced and deleted a round.
type filesEngine struct{ fs disk.FS }

func init() {
	engines["files"] = func(c config) (engine, error) { return filesEngine{disk.OS(c.dir)}, nil }
	engines["idle"] = func(config) (engine, error) { return filesEngine{}, nil }
}

var fileBlock = disk.AlignedBuffer(256 << 10)

func (e filesEngine) load(genesis.Generated) error { return nil }
func (e filesEngine) status() string               { return "" }
func (e filesEngine) close() error                 { return nil }

func (e filesEngine) insert(round uint64, leaves []proof.Leaf) error {
	if e.fs == nil {
		return nil
	}
	for i := range len(fileBlock) / 32 {
		copy(fileBlock[32*i:], leaves[i].Payload[:])
	}
	for i := range 64 {
		f, err := e.fs.CreateDirect(fmt.Sprint(round, "-", i))
		if err != nil {
			return err
		}
		for block := 0; block < 6 && err == nil; block++ {
			_, err = f.WriteAt(fileBlock, int64(block*len(fileBlock)))
		}
		if err = errors.Join(err, f.Sync(), f.Close()); err == nil && round > 5 {
			err = e.fs.Remove(fmt.Sprint(round-5, "-", i))
		}
		if err != nil {
			return err
		}
	}
	return e.fs.SyncDir(".")
}
