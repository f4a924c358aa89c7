package shardlog

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/sys/disk"
)

// failReadsOf makes the block that holds some data unreadable, until FailReads is next called.
func (r *replica) failReadsOf(data []byte) {
	for _, name := range r.Disk.Files() {
		f, err := r.Disk.Open(name)
		r.shard.must(err)
		stored, err := disk.ReadAll(f)
		r.shard.must(errors.Join(err, f.Close()))
		if at := int64(bytes.Index(stored, data)); at >= 0 {
			r.Disk.FailReads(func(file string, offset int64) bool { return file == name && offset == at/disk.Align*disk.Align })
			return
		}
	}
	r.shard.t.Fatalf("%s does not store %q", r.Name, data)
}

func (r *replica) reads(e Entry) bool {
	entries, _ := r.log.Read(e.Index-1, e.Index)
	return len(entries) == 1 && bytes.Equal(entries[0].Data, e.Data)
}

// holdingShard returns a shard whose trees have an entry that its logs hold for the archive, on disk only.
func holdingShard(t *testing.T, replicas int) (*shard, Entry) {
	s := newShard(t, 1, replicas)
	for _, r := range s.replicas {
		r.log.Hold(0)
	}
	e := s.commit(3)
	s.commit(20)
	s.converge()
	for _, r := range s.replicas {
		r.compact()
	}
	return s, e
}

func TestALogWhoseReadsAllFailStopsAndDropsNothing(t *testing.T) {
	s, e := holdingShard(t, 1)
	a := s.replicas[0]
	a.Disk.FailReads(func(name string, _ int64) bool { return strings.HasSuffix(name, ".seg") })
	a.reads(e)
	if s.Run(3 * time.Second); a.Up() || !errors.Is(a.Err, syscall.EIO) || a.log.First() != 1 {
		t.Fatalf("it is up: %v, with error %v, and the log starts at %d", a.Up(), a.Err, a.log.First())
	}
}

func TestAHeldEntryThatNobodyCanReadIsKeptUntilSomebodyCan(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		s, e := holdingShard(t, replicas)
		for _, r := range s.replicas {
			r.failReadsOf(e.Data[:9])
			if r.reads(e) {
				t.Fatal("the entry was read from memory")
			}
		}
		s.Run(5 * time.Second)
		s.commit(1)
		s.replicas[0].Disk.FailReads(nil)
		for _, r := range s.replicas {
			s.await(r.Name+" to read it", 5*time.Second, func() bool { return r.reads(e) })
		}
	}
}

func TestAFollowerCopiesATreePastAHeldEntryThatItsLeaderCannotRead(t *testing.T) {
	s, e := holdingShard(t, 3)
	a := s.leader()
	for _, r := range s.replicas {
		r.failReadsOf(e.Data[:9])
	}
	wiped := s.replicas[(a.log.self+1)%3]
	wiped.restore(disk.NewMem())
	s.commit(1)
	s.converge()
	if wiped.copies == 0 || a.log.First() != 1 {
		t.Fatalf("it made %d copies, and the leader's log starts at %d", wiped.copies, a.log.First())
	}
}

func TestAHeldEntryWhoseOnlyCopyIsWrongIsGivenUp(t *testing.T) {
	s, e := holdingShard(t, 1)
	a := s.replicas[0]
	a.damage(e.Data[:9])
	s.await("the entry to be dropped", 2*time.Second, func() bool { return !a.reads(e) && a.log.First() == e.Index+1 })
}

func TestALastEntryThatCannotBeReadAtAStartComesBack(t *testing.T) {
	s := newShard(t, 1, 1)
	a, e := s.replicas[0], s.commit(3)
	a.Kill()
	a.failReadsOf(e.Data[:9])
	a.Restart()
	s.Run(5 * time.Second)
	a.Disk.FailReads(nil)
	s.await("a stop", 3*time.Second, func() bool { return errors.Is(a.Err, wal.ErrReadable) })
	a.Err = nil
	a.Restart()
	s.commit(1)
}

func TestALogIsHeldFromItsStartIfThereIsAnArchive(t *testing.T) {
	s, _ := holdingShard(t, 1)
	a := s.replicas[0]
	s.Roster = s.Roster.Next()
	s.Roster.Archive = "somewhere"
	if a.Restart(); a.log.First() != 1 {
		t.Fatalf("the log starts at %d before its host has said what the archive has", a.log.First())
	}
}

func TestALogThatEndsAtAnUnreadableBlockIsNotRestartedPastItsHold(t *testing.T) {
	s := newShard(t, 1, 1)
	a, e := s.replicas[0], s.commit(3)
	a.Kill()
	a.failReadsOf(e.Data[:9])
	a.Restart()
	if a.log.Hold(0); a.log.MayRestore(e.Position) {
		t.Fatalf("the log ends at %v, and would start again at %v", a.log.wal.Last(), e.Position)
	}
	if a.log.Release(); !a.log.MayRestore(e.Position) {
		t.Fatal("it waits though nothing is held")
	}
}

func TestALogThatWasRestartedPastAnUnreadableHeaderComesBack(t *testing.T) {
	s := newShard(t, 1, 1)
	a := s.replicas[0]
	cut, last := s.commit(3), s.commit(3)
	a.Kill()
	a.Disk.FailReads(func(name string, offset int64) bool { return strings.Contains(name, "0001-") && offset <= disk.Align }) // one would be bridged
	a.Restart()
	if a.log.Restore(cut.Position); a.log.wal.Last() != cut.Position {
		t.Fatalf("the log ends at %v, so nothing was hidden", a.log.wal.Last())
	}
	s.Run(5 * time.Second)
	a.Disk.FailReads(nil)
	s.await("a stop", 3*time.Second, func() bool { return errors.Is(a.Err, wal.ErrReadable) })
	a.Err = nil
	if a.Restart(); !a.log.wal.Contains(last.Position) {
		t.Fatalf("the log ends at %v, before %v", a.log.wal.Last(), last.Position)
	}
}

func TestALoneReplicaMendsTheLostHeaderOfATermsFirstEntry(t *testing.T) {
	s := newShard(t, 1, 1)
	a, first := s.replicas[0], s.commit(1)
	s.commit(3)
	a.Kill()
	s.must(a.Disk.SpoilSector(a.Disk.Files()[slices.IndexFunc(a.Disk.Files(), func(name string) bool { return strings.Contains(name, "0001-") })], 0))
	a.Restart()
	s.commit(1)
	if s.converge(); !a.reads(first) || a.copies > 0 {
		t.Fatal("it has given up entries")
	}
}
