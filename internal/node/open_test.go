package node

import (
	"io"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/test/known"
)

// The log is a pipe that nobody reads. A link logs on the goroutine that would dial its peer again.
func TestOpenALogFileThatHangsHoldsNothingUp(t *testing.T) {
	known.Skip(t)
	defer slog.SetDefault(slog.Default())
	folder, logged := &config.Folder{Dir: t.TempDir()}, make(chan struct{})
	if err := syscall.Mkfifo(folder.Path(config.LogFile), 0o600); err != nil {
		t.Fatal(err)
	}
	pipe, err := os.OpenFile(folder.Path(config.LogFile), os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	log := openLog(folder, slog.LevelInfo, nil)
	go func() {
		defer close(logged)
		for range 2000 {
			log.Info(strings.Repeat("x", 1000))
		}
	}()
	select {
	case <-logged:
	case <-time.After(10 * time.Second):
		t.Error("logging waits for the file")
		go func() { _, _ = io.Copy(io.Discard, pipe) }() // until it is closed
		<-logged
	}
}
