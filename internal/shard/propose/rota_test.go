package propose

import (
	"testing"
	"time"

	"keelstone.example/keelstone/proof"
)

func TestSevenShardsGiveEachSeatTheSameWork(t *testing.T) {
	var work [proof.CommitteeSize]int
	for shard := range uint16(proof.CommitteeSize) {
		five := (&rota{shard: shard}).choose(prospects{}, 0)
		for seat := range work {
			if five.Has(seat) {
				work[seat]++
			}
		}
	}
	for seat, shards := range work {
		if shards != proof.Quorum {
			t.Errorf("seat %d checks %d shards", seat, shards)
		}
	}
}

func TestFiveSeatsAreTakenFromTheOwnSiteAndTwoOthers(t *testing.T) {
	for shard := range uint16(proof.CommitteeSize) {
		for own := range 4 {
			var seats prospects
			for seat := range seats {
				if seat%4 != own {
					seats[seat] = prospect{30 * time.Millisecond, string(rune('a' + seat%4))}
				}
			}
			five, sites := (&rota{shard: shard}).choose(seats, 0), map[string]bool{}
			for seat, p := range seats {
				if five.Has(seat) {
					sites[p.site] = true
				} else if p.site == "" {
					t.Errorf("shard %d in site %d rests the near seat %d", shard, own, seat)
				}
			}
			if len(sites) != 3 {
				t.Errorf("shard %d in site %d uses the sites %v", shard, own, sites)
			}
		}
	}
}

func TestASeatThatMissedRestsForMinutesAndThenReturns(t *testing.T) {
	var r rota
	usual := r.choose(prospects{}, 0)
	r.noteMiss(0, 0)
	if r.choose(prospects{}, 2*time.Minute).Has(0) || r.choose(prospects{}, 5*time.Minute) != usual || !usual.Has(0) {
		t.Errorf("the choice is %07b, and was %07b", r.five, usual)
	}
}

func TestAllSeatsAreTriedIfFiveAreNotThere(t *testing.T) {
	seats := prospects{{trip: absent}, {trip: absent}}
	if five := new(rota).choose(seats, 0); five != allSeats&^3 {
		t.Errorf("with two absent it chose %07b", five)
	}
	if seats[2].trip = absent; new(rota).choose(seats, 0) != allSeats {
		t.Error("with three absent it left some out")
	}
}
