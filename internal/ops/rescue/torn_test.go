package rescue

import (
	"strconv"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// tear leaves some rounds' leaves and spends as a store may that has acknowledged them, and keeps so many bytes of each.
func (w *world) tear(keep func(size int) int, rounds ...int) {
	for _, round := range rounds {
		for _, name := range []string{objectOf("leaves/000", round), objectOf("spends/000", round) + "-" + strconv.Itoa(round)} {
			w.bucket.Tamper(name, func(data []byte) []byte { return data[:keep(len(data))] })
		}
	}
}

var tears = map[string]func(int) int{"in its body": func(size int) int { return size - 40 }, "in its header": func(int) int { return 8 }}

func TestTornLastRunsAreWrittenAgainFromTheSeats(t *testing.T) {
	for name, keep := range tears {
		t.Run(name, func(t *testing.T) {
			w := archivedWorld(t)
			w.tear(keep, 5, 6)
			w.seats = [roster.Seats]seat{swaps, swaps}
			if w.rescue.Prepare(t.Context(), w.Latest()) == nil {
				t.Fatal("two liars were believed")
			}
			w.seats, w.rescue = [roster.Seats]seat{honest, honest, honest}, New(w.rescue.Config)
			w.must(w.rescue.Prepare(t.Context(), w.Latest()))
			w.wantArchived()
			w.must(w.restore())
		})
	}
}

func TestATornRunBeforeAWholeOneIsWrittenAgainFromTheSeats(t *testing.T) {
	for name, keep := range tears {
		t.Run(name, func(t *testing.T) {
			w := archivedWorld(t)
			w.tear(keep, 4)
			w.seats = [roster.Seats]seat{honest, honest, honest}
			w.must(w.rescue.Prepare(t.Context(), w.Latest()))
			w.wantArchived()
			w.must(w.restore())
		})
	}
}

// A seat may leave only once the archive can do without its copies.
func TestARoundCountsAsArchivedOnlyIfItsLeavesCanBeReadBack(t *testing.T) {
	for name, keep := range tears {
		for _, round := range []int{5, 6} {
			w := archivedWorld(t)
			w.must(w.rescue.CheckArchived(t.Context(), 0, 6))
			if w.tear(keep, round); w.rescue.CheckArchived(t.Context(), 0, 6) == nil {
				t.Errorf("round 6 is called archived, with the run of round %d torn %s", round, name)
			}
		}
	}
}
