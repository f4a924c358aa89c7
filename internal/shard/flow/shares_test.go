package flow

import "testing"

func TestTheGatewaysThatOfferMostAreCutToOneRate(t *testing.T) {
	var s shares
	for gateway, spends := range []int{1000, 0, 9000, 30_000} {
		s.note(gateway, spends, 0, start)
	}
	s.divide(0.675, start) // which leaves 13,000
	for gateway, want := range []float64{1, 1, 6.0 / 9, 6.0 / 30} {
		if sent := 1 - s[gateway].told; !near(sent, want) {
			t.Errorf("gateway %d is to send %.2f of its spends, want %.2f", gateway, sent, want)
		}
	}
	if believed := s.note(0, 10, 1000, start); believed != 0 {
		t.Errorf("a gateway with no share is believed to have refused %d", believed)
	}
}
