package simhost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/internal/sys/process"
	"keelstone.example/keelstone/internal/sys/sockets"
)

const address = "127.0.0.1:7400"

var failing = os.Getenv("SIMHOST_TEST_FAILS") != ""

// echo serves one connection, and says goodbye if it is interrupted. It never closes a socket itself.
func echo(ctx context.Context, _ []string, _ io.Reader, stdout, _ io.Writer) int {
	l, err := sockets.Listen(&net.ListenConfig{}, ctx, "tcp", address)
	if err != nil {
		return 1
	}
	go func() {
		if c, err := l.Accept(); err == nil {
			_, _ = io.Copy(c, c)
		}
	}()
	<-ctx.Done()
	fmt.Fprint(stdout, "goodbye")
	return 0
}

func start(t *testing.T, stdout io.Writer) process.Process {
	p, err := process.Start(&exec.Cmd{Args: []string{"echo"}, Stdout: stdout})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func dial(t *testing.T) (net.Conn, error) {
	return sockets.Dial(&net.Dialer{}, t.Context(), "tcp", address)
}

func TestAProgramsSocketsEndWithIt(t *testing.T) {
	for signal, want := range map[syscall.Signal]struct {
		code int
		said string
	}{syscall.SIGTERM: {0, "goodbye"}, syscall.SIGKILL: {-1, ""}} {
		t.Run(signal.String(), func(t *testing.T) {
			Test(t, echo, func(t *testing.T) {
				var said strings.Builder
				server := start(t, &said)
				if second := start(t, nil).Wait(); second.Code != 1 {
					t.Errorf("a second program on the port ended with %s", second.How)
				}
				c, err := dial(t)
				if err != nil {
					t.Fatal(err)
				}
				fmt.Fprint(c, "hello")
				time.Sleep(time.Second)
				server.Signal(signal)
				if exit := server.Wait(); exit.Code != want.code || said.String() != want.said {
					t.Errorf("it said %q, and ended with %s", &said, exit.How)
				}
				if heard, err := io.ReadAll(c); string(heard) != "hello" || err != nil {
					t.Errorf("its client read %q, and then %v", heard, err)
				}
				if _, err := dial(t); !errors.Is(err, syscall.ECONNREFUSED) {
					t.Errorf("a later dial gives %v", err)
				}
			})
		})
	}
}

// tidy is a node that stores a last state, and removes its pid file, however it ends.
func tidy(ctx context.Context, args []string, _ io.Reader, _, _ io.Writer) int {
	pid, err := pidfile.Acquire(filepath.Join(args[1], config.PIDFile))
	if err != nil {
		return 1
	}
	<-ctx.Done()
	_ = disk.Replace(disk.OS(args[1]), "last", func(disk.File) error { return nil })
	_ = pid.Release()
	return 0
}

func TestAKilledNodeLeavesItsFolderAsACrashWould(t *testing.T) {
	Test(t, tidy, func(t *testing.T) {
		dir := t.TempDir()
		for _, end := range []struct {
			signal syscall.Signal
			leaves string
		}{{syscall.SIGKILL, config.PIDFile}, {syscall.SIGTERM, "last"}} {
			node, err := process.Start(&exec.Cmd{Args: []string{"keelstone", "node", dir}})
			if err != nil {
				t.Fatal(err)
			}
			node.Signal(end.signal)
			node.Wait()
			if left, _ := disk.OS(dir).List("."); !slices.Equal(left, []string{end.leaves}) {
				t.Errorf("a node that was %v left %v, want only %s", end.signal, left, end.leaves)
			}
		}
	})
}

func TestAReadEndsExactlyAtItsDeadline(t *testing.T) {
	Test(t, echo, func(t *testing.T) {
		start(t, nil)
		c, err := dial(t)
		if err != nil {
			t.Fatal(err)
		}
		deadline := time.Now().Add(10 * time.Minute)
		_ = c.SetReadDeadline(deadline)
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || !time.Now().Equal(deadline) {
			t.Errorf("%v, with %v left", err, time.Until(deadline))
		}
	})
}

// Goroutines that are left behind end the bubble with a panic, which must not hide the test's own result.
func TestAFailureIsReportedThoughProgramsStillRun(t *testing.T) {
	if failing {
		Test(t, echo, func(t *testing.T) {
			start(t, nil)
			t.Fatal("as it should")
		})
		return
	}
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), "SIMHOST_TEST_FAILS=1")
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "as it should") {
		t.Errorf("it ended with %v:\n%s", err, out)
	}
}
