package client

import (
	"slices"
	"testing"
)

func TestClientsOfOneGatewayFailOverToAllTheOthers(t *testing.T) {
	const gateways, each = 6, 200
	s := &shared{options: Options{Gateways: make([]string, gateways)}}
	var moves [gateways][gateways]int
	for i := range gateways * each {
		order := s.deal()
		if order[0] != (i+1)%gateways || len(slices.Compact(slices.Sorted(slices.Values(order)))) != gateways {
			t.Fatalf("client %d has the order %v", i, order)
		}
		moves[order[0]][order[1]]++
	}
	for from := range moves {
		if most := slices.Max(moves[from][:]); most > each/2 { // a fifth is expected
			t.Errorf("%d of gateway %d's %d clients move to the same one", most, from, each)
		}
	}
}
