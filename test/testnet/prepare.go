package testnet

// Prepare returns a network that has not been made, and the first of 99 ports that are its alone.
// It is for a test that deploys one by itself.
func Prepare(t T, config Config) (n *Network, basePort int) {
	t.Helper()
	basePort = claimBlock(t, anyBlock)
	return newNetwork(t, config), basePort
}
