package node

import (
	"io"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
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
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) { // a slow disk is not waited for either
		if file, _ := os.ReadFile(folder.Path(config.LogFile)); strings.Count(string(file), "a line") == 100 {
			return
		}
		if time.Since(began) > 30*time.Second {
			t.Fatal("the log file lacks lines")
		}
	}
}

// The log is a pipe that nobody reads. A link logs on the goroutine that would dial its peer again.
func TestALogFileThatHangsHoldsNothingUp(t *testing.T) {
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

func TestLinesOutlastAStallOfTheirWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, stalled := io.Pipe()
		w := Impatient(stalled, logPatience)
		for _, line := range []string{"one\n", "two\n", "three\n"} {
			_, _ = io.WriteString(w, line)
		}
		time.AfterFunc(time.Second, func() { stalled.Close() })
		if read, _ := io.ReadAll(reader); string(read) != "one\ntwo\nthree\n" {
			t.Errorf("the reader got %q", read)
		}
	})
}
