package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/testnet"
)

func TestAGatewayShortOfFilesRefusesClientsAndKeepsItsPeers(t *testing.T) {
	n := start(t, "--replicas", "1", "--round", "250ms")
	public, err := proof.LoadNetwork(n.File())
	shell, shellErr := exec.LookPath("sh")
	script := fmt.Sprintf("#!%s\nulimit -n 256\nexec %s \"$@\"\n", shell, n.Binary)
	if err != nil || shellErr != nil || os.WriteFile(n.Path("limited"), []byte(script), 0o700) != nil {
		t.Fatal(err, shellErr)
	}
	gateway := n.Nodes("gateway")[0]
	gateway.Stop()
	n.Binary = n.Path("limited")
	gateway.Start()
	n.Binary = binary
	n.AwaitReady(gateway)

	// Each makes a call, and so is owned and never dropped to make room.
	var held []net.Conn
	for range 400 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(public.Gateways[0], "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprint(conn, "GET /ping HTTP/1.1\r\nHost: gateway\r\n\r\n")
		if _, err := conn.Read(make([]byte, 512)); err == nil {
			held = append(held, conn)
		}
	}
	if len(held) < 100 || len(held) > 200 {
		t.Fatalf("it took %d connections", len(held))
	}

	// The gateway must now open new connections to its shard.
	replica := n.Replicas(0)[0]
	testnet.Kill(replica)
	n.Await("the gateway to miss its shard", func() bool { return !gateway.Ready() })
	replica.Start()
	n.AwaitReady(replica, gateway)
	for _, conn := range held[:10] {
		conn.Close()
	}
	n.spend(exitDone, 1, 1)
}
