package node

import (
	"io"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
)

func TestAConsoleThatIsNotReadHoldsNothingUp(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	unread, console := io.Pipe()
	defer unread.Close()
	folder, logged := &config.Folder{Dir: t.TempDir()}, make(chan struct{})
	go func() {
		defer close(logged)
		log := openLog(folder, slog.LevelInfo, console)
		for range 100 {
			log.Info("a line")
		}
	}()
	select {
	case <-logged:
	case <-time.After(30 * time.Second):
		t.Fatal("logging waits for the console")
	}
	if file, _ := os.ReadFile(folder.Path(config.LogFile)); strings.Count(string(file), "a line") != 100 {
		t.Fatal("the log file lacks lines")
	}
}
