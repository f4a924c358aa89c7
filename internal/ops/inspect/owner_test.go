package inspect

import (
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
	"keelstone.example/keelstone/internal/sys/disk"
)

// badFirstBlock is a disk on which one file's first block cannot be read.
type badFirstBlock struct {
	disk.FS
	name string
	met  *bool
}

func (b badFirstBlock) Open(name string) (disk.File, error) {
	file, err := b.FS.Open(name)
	if err != nil || name != b.name {
		return file, err
	}
	*b.met = true
	return badFile{file}, nil
}

func (b badFirstBlock) OpenDirect(name string) (disk.File, error) { return b.Open(name) }

type badFile struct{ disk.File }

func (f badFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < disk.Align {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestAnEarlierReleasesDataFitsDespiteABadSector(t *testing.T) {
	r := inspecttest.New(t)
	r.Store(r.Source.Scan)
	var met bool
	err := fits(r.Folder, func(dir string) disk.FS { return badFirstBlock{Frozen(r.Folder, dir), "leaves.manifest", &met} })
	if err != nil || !met {
		t.Fatalf("the manifest was read: %t, with the error %v", met, err)
	}
}
