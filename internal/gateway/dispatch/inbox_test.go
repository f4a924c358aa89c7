package dispatch

import (
	"testing"
	"time"
)

func TestAnInboxOfLookupsIsFullSoonerThanOneOfSpends(t *testing.T) {
	const gatherUntil = 20 * time.Millisecond
	for lookupsInFour, want := range map[int]int{0: fullInbox, 1: fullInbox, 3: fullOfLookups, 4: fullOfLookups} {
		var inbox []Submission
		for len(inbox) <= fullInbox {
			inbox = append(inbox, Submission{Order: Order{Lookup: len(inbox)%4 < lookupsInFour}})
			if wait, changed := InboxWait(inbox, gatherUntil); changed && wait <= BatchWait {
				break
			}
		}
		if len(inbox) != want {
			t.Errorf("with %d lookups in four requests, it is submitted at %d, and not at %d", lookupsInFour, len(inbox), want)
		}
		if got := FullOfLookups(inbox); got != (want == fullOfLookups) || FullOfLookups(inbox[:fullOfLookups-1]) {
			t.Errorf("with %d lookups in four requests, FullOfLookups is %t, or holds of too few", lookupsInFour, got)
		}
	}
}
