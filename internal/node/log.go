package node

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"keelstone.example/keelstone/internal/cluster/config"
)

// The log is rotated, so that it cannot fill the disk.
const (
	maxLogMegabytes = 32
	maxOldLogs      = 3
)

// openLog makes the process log JSON lines to the folder's log file.
func openLog(f *config.Folder, level slog.Level, console io.Writer) *slog.Logger {
	path := f.Path(config.LogFile)
	// A panic goes to the log too. A full disk must not stop a node from starting.
	if crashes, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		_ = debug.SetCrashOutput(crashes, debug.CrashOptions{})
		crashes.Close()
	}
	options := &slog.HandlerOptions{Level: level}
	file := &lumberjack.Logger{Filename: path, MaxSize: maxLogMegabytes, MaxBackups: maxOldLogs}
	handlers := []slog.Handler{slog.NewJSONHandler(file, options)}
	if console != nil {
		handlers = append(handlers, slog.NewTextHandler(Impatient(console, consolePatience), options))
	}
	log := slog.New(slog.NewMultiHandler(handlers...)).With("node", f.Name)
	slog.SetDefault(log)
	return log
}

// consolePatience is how long a line waits for the console's reader.
const consolePatience = 250 * time.Millisecond

// impatientWriter drops lines while its reader is stuck on an earlier one. Every part of a
// node logs, so a full pipe would otherwise stop them all. The log file still has each line.
type impatientWriter struct {
	to       io.Writer
	patience time.Duration
	busy     atomic.Bool
}

// Impatient returns a writer that waits only so long for each line to be read.
func Impatient(w io.Writer, patience time.Duration) io.Writer {
	return &impatientWriter{to: w, patience: patience}
}

func (w *impatientWriter) Write(line []byte) (int, error) {
	if !w.busy.CompareAndSwap(false, true) {
		return len(line), nil
	}
	own, written := bytes.Clone(line), make(chan struct{})
	go func() {
		_, _ = w.to.Write(own) // there is nowhere to report a failure
		w.busy.Store(false)
		close(written)
	}()
	select {
	case <-written:
	case <-time.After(w.patience):
	}
	return len(line), nil
}
