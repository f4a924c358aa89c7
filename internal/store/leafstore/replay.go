package leafstore

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// replayJournal refills the memtables. A partition that does not get back as
// many leaves as the manifest says goes back to the round of its runs.
func (s *Store) replayJournal() error {
	gone := s.space.claim(s.journal.blocks) != nil
	if gone {
		blocks := s.journal.trimmed + len(s.journal.blocks)
		s.journal = journal{extent{trimmed: blocks}, blocks * s.space.blockPages}
	} else if start := s.journalStart(); start < s.journal.end {
		if err := s.replayPages(start); err != nil {
			return err
		}
	}
	short := func(p *partition) bool { return p.mem.len != p.journaled }
	for i := range s.subtrees {
		t := &s.subtrees[i]
		if !slices.ContainsFunc(t.named(), short) || !t.held() && !gone {
			continue
		}
		if !gone {
			t.beforeSetback = asStored(t.parts)
		}
		for _, p := range t.named() {
			if short(p) {
				p.mem, p.journaled, p.round = memtable{}, 0, p.flushed
			}
		}
		s.damaged = append(s.damaged, blame(uint8(i), fmt.Errorf("its newest rounds are lost from the journal: %w", disk.ErrCorrupt)))
	}
	return nil
}

// replayBlocks is how many blocks of the journal each filler reads before their leaves are taken in.
const replayBlocks = 4

// replayed is what one block of the journal has for the memtables.
type replayed struct {
	leaves []proof.Leaf
	parts  []*partition // of each leaf
}

// replayPages reads many blocks at once, and meanwhile fills the memtables from those before them, in order.
func (s *Store) replayPages(start int) error {
	size, end, n := s.space.blockPages, s.journal.end, replayBlocks*s.options.Fillers
	read, reading := make([]replayed, n), make([]replayed, n)
	for first := start / size; first*size < end; first += n {
		if err := parallel.Run(1+n, s.options.Fillers, func(i int) error {
			if i == 0 {
				rememberAll(read)
				return nil
			}
			return s.readJournal(&reading[i-1], max(start, (first+i-1)*size), min(end, (first+i)*size))
		}); err != nil {
			return err
		}
		read, reading = reading, read
	}
	rememberAll(read)
	return nil
}

func rememberAll(blocks []replayed) {
	for _, block := range blocks {
		for i, p := range block.parts {
			p.remember(&block.leaves[i])
		}
	}
}

func (s *Store) readJournal(into *replayed, page, end int) error {
	var sc scratch
	defer sc.release()
	buf, leaves := sc.pages(s.space.blockPages), sc.batch()
	into.leaves, into.parts = into.leaves[:0], into.parts[:0]
	for page < end {
		pages, err := s.space.read(&s.journal.extent, page, end, buf)
		if errors.Is(err, disk.ErrCorrupt) {
			// Go page by page, so that damage costs only the partitions on that page.
			pages, err = s.space.read(&s.journal.extent, page, page+1, buf)
		}
		if errors.Is(err, disk.ErrCorrupt) {
			page++
			continue
		} else if err != nil {
			return err
		}
		for encoded := range slices.Chunk(pages, pageSize) {
			if leaves, err := decodePage(leaves, encoded, everything); err == nil {
				s.keepUnflushed(into, page, leaves)
			}
			page++
		}
	}
	return nil
}

// keepUnflushed also passes over leaves that were journaled during the merge that took them.
func (s *Store) keepUnflushed(into *replayed, page int, leaves []proof.Leaf) {
	var p *partition // of the leaf before, and so often of the next
	for i := range leaves {
		t, prefix := &s.subtrees[leaves[i].ID[0]], prefixOf(&leaves[i])
		if !t.held() {
			continue
		}
		if p == nil || prefix < p.first || prefix > p.last {
			p = t.parts[t.find(prefix)]
		}
		if p.journaled > 0 && page >= p.journalFrom && leaves[i].Round > p.flushed {
			into.leaves, into.parts = append(into.leaves, leaves[i]), append(into.parts, p)
		}
	}
}
