package supervisor

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

// A recovery retires every replica of a shard, and only then writes their successors' folders.
func TestAStartIsGivenUpForFailedNodesButNotForRetiredOnes(t *testing.T) {
	notReady := httptest.NewServer(http.NotFoundHandler())
	defer notReady.Close()
	folder := &config.Folder{Roster: simloop.NewCast(1, simloop.Options{}).Roster}
	folder.Name, folder.AdminListen = "certifier-0", notReady.Listener.Addr().String()
	for _, retired := range []bool{false, true} {
		s := &Supervisor{children: []*child{{name: folder.Name, folder: folder, exited: make(chan struct{})}}}
		for _, n := range folder.Roster.Replicas(0) {
			replica := &child{name: n.Name, exited: make(chan struct{}), failed: true, retired: retired}
			close(replica.exited)
			s.children = append(s.children, replica)
		}
		ctx, cancel := context.WithCancel(t.Context())
		err := s.WaitReady(ctx, func([]string) { cancel() })
		if cancel(); errors.Is(err, context.Canceled) != retired {
			t.Errorf("with a replica that is retired: %v, it ends with: %v", retired, err)
		}
	}
}
