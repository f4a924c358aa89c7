package node

import (
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"keelstone.example/keelstone/internal/cluster/config"
)

// The log is rotated, so that it cannot fill the disk.
const (
	maxLogMegabytes = 32
	maxOldLogs      = 3
)

// logCrashes has a panic go to the log too. A full disk must not stop a node from starting.
func logCrashes(f *config.Folder) {
	if crashes, err := os.OpenFile(f.Path(config.LogFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		_ = debug.SetCrashOutput(crashes, debug.CrashOptions{})
		crashes.Close()
	}
}

// openLog makes the process log JSON lines to the folder's log file.
func openLog(f *config.Folder, level slog.Level, console io.Writer) *slog.Logger {
	logCrashes(f)
	options := &slog.HandlerOptions{Level: level}
	file := &lumberjack.Logger{Filename: f.Path(config.LogFile), MaxSize: maxLogMegabytes, MaxBackups: maxOldLogs}
	handlers := []slog.Handler{slog.NewJSONHandler(Impatient(file, logPatience), options)}
	if console != nil {
		handlers = append(handlers, slog.NewTextHandler(Impatient(console, logPatience), options))
	}
	log := slog.New(slog.NewMultiHandler(handlers...)).With("node", f.Name)
	slog.SetDefault(log)
	return log
}

// logPatience is how long a line waits for the log's disk, or the console's reader.
// Every part of a node logs, so a hung disk or a full pipe would otherwise stop them all.
const logPatience = 250 * time.Millisecond
