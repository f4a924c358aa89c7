package sim

import (
	"errors"
	"fmt"
	"hash/fnv"
	"path"
	"strings"
	"syscall"

	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
)

// failReads makes reads fail for a while, of one file, one folder or all, on one machine or on
// many that share their storage. No byte changes, so nobody counts as having lost state.
func (r *run) failReads() {
	group := oneOf(r.Rand(), []*machine{r.victim()}, r.replicas(r.anyShard()), r.replicas(r.anyShard()), r.certifiers(), r.machines)
	files := oneOf(r.Rand(), group...).Disk.Files()
	if len(files) == 0 {
		return
	}
	file, salt, d := oneOf(r.Rand(), files...), r.Rand().Uint64(), 2*r.spell()
	reach, oneIn, restart := r.Rand().IntN(3), oneOf[uint32](r.Rand(), 1, 1, 2, 5, 30), r.Chance(0.6)
	failing := func(name string, offset int64) bool {
		block := fnv.New32a()
		fmt.Fprint(block, offset, name, salt)
		return []bool{name == file, path.Dir(name) == path.Dir(file), true}[reach] && block.Sum32()>>8%oneIn == 0
	}
	r.injected("failed-reads", group, file, reach, oneIn, d)
	for _, m := range group {
		files := m.Disk
		m.misread = true
		files.FailReads(failing)
		r.raise(d, &m.troubles)
		r.lasting(d, func() { files.FailReads(nil) })
		if restart {
			r.stop(m, r.Chance(0.5), r.between(0, d))
		}
	}
}

// stoppedForAFailedRead reports whether failReads explains an error. A store hides the cause of a failed commit from errors.Is.
func (m *machine) stoppedForAFailedRead(err error) bool {
	refused := disk.CannotTell(err) || strings.Contains(err.Error(), syscall.EIO.Error())
	return m.misread && (refused || errors.Is(err, wal.ErrReadable) || errors.Is(err, leafstore.ErrFailed))
}
