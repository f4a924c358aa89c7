package simhost

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
)

// asTCP returns the address that stands for a Unix socket's path. Any other address stays as it is.
func asTCP(protocol, address string) string {
	if protocol != "unix" {
		return address
	}
	sum := sha256.Sum256([]byte(address))
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{240, sum[0], sum[1], sum[2]}), 1+binary.BigEndian.Uint16(sum[3:])%1023).String()
}
