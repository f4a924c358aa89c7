package main

import (
	"os"
	"slices"
	"testing"

	"keelstone.example/keelstone/proof"
)

// wantListed requires that the public network file has exactly these gateways, and returns it.
func (u *user) wantListed(urls ...string) *proof.Network {
	u.Helper()
	network := u.publicFile()
	if !slices.Equal(network.Gateways, urls) {
		u.Fatalf("network.json lists %q, want %q", network.Gateways, urls)
	}
	return network
}

func (u *user) publicFile() *proof.Network {
	u.Helper()
	network, err := proof.LoadNetwork(u.path("net/network.json"))
	u.check(err)
	return network
}

func TestGatewayCommandsKeepEditsToTheNetworkFile(t *testing.T) {
	u := newUser(t)
	u.up("--replicas 1")
	edited := u.publicFile()
	first := edited.Gateways[0]

	// A file that cannot be read is refused before anything is published.
	u.check(os.WriteFile(u.path("net/network.json"), []byte("{"), 0o644))
	u.run(exitError, "gateway add --dir net")
	u.want(u.run(0, "roster show --dir net"), "version", 1)

	edited.Gateways, edited.CA = []string{first, "https://mine.test"}, "my own roots"
	u.check(os.WriteFile(u.path("net/network.json"), edited.Encode(), 0o644))
	second := u.run(0, "gateway add --dir net")["url"].(string)
	u.wantListed(first, "https://mine.test", second)
	u.run(0, "gateway url --dir net --node gateway-0 https://proxy.test")
	if ca := u.wantListed("https://proxy.test", "https://mine.test", second).CA; ca != edited.CA {
		t.Errorf("ca became %q", ca)
	}

	// A proxy stays listed for as long as a gateway is behind it.
	u.run(0, "gateway url --dir net --node gateway-1 https://proxy.test")
	u.wantListed("https://proxy.test", "https://mine.test")
	u.run(0, "gateway url --dir net --node gateway-0 https://other.test")
	u.wantListed("https://proxy.test", "https://mine.test", "https://other.test")
}
