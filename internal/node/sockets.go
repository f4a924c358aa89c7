package node

import (
	"os"
	"syscall"
)

// takeOver returns the clients' socket that the node's last program held under a name, or else opens one. Such a socket
// stays open through a switch, so clients only wait. A phone that found the port closed would turn to HTTPS.
func takeOver[S any](n *node, name string, inherit func(*os.File) (S, error), open func() (S, error)) (socket S, err error) {
	if file := n.keeper.Sockets[name]; file != nil {
		socket, err = inherit(file)
	} else {
		socket, err = open()
	}
	if system, ok := any(socket).(syscall.Conn); ok && err == nil {
		n.clientSockets[name] = system
	}
	return socket, err
}

// holdSockets comes once the node has taken over all that it wants.
func (n *node) holdSockets() {
	for _, file := range n.keeper.Sockets {
		file.Close()
	}
	n.keeper.Hold(n.clientSockets)
}
