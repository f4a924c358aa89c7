package e2e

import "testing"

func TestPhonesUseEachCarrier(t *testing.T) {
	n := start(t)
	phones := func(flags ...string) answer {
		all := n.client(append([]string{"bench", "--rate", "50", "--duration", "2s", "--seed", "1", "--timeout", "1m", "--phone-share", "1"}, flags...)...).
			is("certified", 100, "refused", 0, "unknown", 0, "wrong", 0)
		all.keys, _ = all.has("phones").keys["phones"].(map[string]any)
		return all.is("offered", 100, "unknown", 0).has("p99_ms")
	}
	if flooded := phones("--phone-carrier", "datagram", "--phone-flood", "10").is("https_connections", 0); flooded.number("flood") < 1000 {
		t.Errorf("the flood was %v datagrams", flooded.number("flood"))
	}
	if connections := phones("--phone-carrier", "https").number("https_connections"); connections < 130 {
		t.Errorf("100 spends and 30 lookups made %v connections", connections)
	}
	phones()
}

func TestPatientPhonesTakeTurnsByEachCarrier(t *testing.T) {
	n := start(t)
	for _, carrier := range []string{"datagram", "https"} {
		all := n.client("bench", "--rate", "50", "--duration", "2s", "--seed", "1", "--timeout", "1m", "--phone-share", "1", "--phone-carrier", carrier,
			"--phone-patience", "5m", "--phone-kept-keys", "0.5", "--record").is("certified", 100, "refused", 0, "unknown", 0, "wrong", 0)
		all.keys, _ = all.has("phones").keys["phones"].(map[string]any)
		all.has("turns")
	}
}
