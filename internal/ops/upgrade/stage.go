package upgrade

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/formats"
	"keelstone.example/keelstone/internal/ops/inspect"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

const (
	probePatience   = time.Minute
	maxProgramBytes = 1 << 30
)

// Stage tries a program on each folder, and then stages it in all. It runs none whose SHA-256 is not hash.
func Stage(ctx context.Context, program io.Reader, hash proof.Hash, folders []*config.Folder) (p roster.Program, err error) {
	for _, f := range folders {
		if _, err := consentKey(f); err != nil {
			return p, fmt.Errorf("%s: %w", f.Name, err)
		}
	}
	// It is tried from where it will lie, as that disk may forbid running programs.
	trial := filepath.Join(programsOf(folders[0]), rand.Text()+disk.TempSuffix)
	if err := sudo.MkdirAll(filepath.Dir(trial), 0o700); err != nil {
		return p, err
	}
	file, err := sudo.OpenFile(trial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o755)
	if err != nil {
		return p, err
	}
	defer func() { err = errors.Join(err, sudo.Remove(trial)) }()
	run, err := runnerOf(file)
	if err != nil {
		return p, errors.Join(err, file.Close())
	}
	defer run.close()
	saved, err := save(program, file)
	if err != nil {
		return p, err
	}
	if saved != hash {
		return p, fmt.Errorf("nothing was staged or run, as the file's SHA-256 is %s, and not %s", saved, hash)
	}
	for _, f := range folders {
		if p, err = runProbe(ctx, run, f); err != nil {
			return p, fmt.Errorf("nothing was staged, as the program cannot run %s: %w", f.Name, err)
		}
	}
	for _, f := range folders {
		if err := keep(f, trial, hash, p); err != nil {
			return p, fmt.Errorf("%s: %w", f.Name, err)
		}
	}
	return p, nil
}

// save fills a new file and closes it.
func save(program io.Reader, file *os.File) (proof.Hash, error) {
	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(file, hash), io.LimitReader(program, maxProgramBytes))
	if size == maxProgramBytes {
		err = errors.New("the file is too large to be the program")
	}
	return proof.Hash(hash.Sum(nil)), errors.Join(err, file.Sync(), file.Close())
}

// runner is how a new file is run, so that root lends its rights to nobody.
type runner struct {
	path  string
	user  *syscall.Credential
	files []*os.File
}

// runnerOf asks only the open file, since whoever owns a folder above it can make its path lead elsewhere.
// Root runs a user's file as that user, and its own through a descriptor.
func runnerOf(file *os.File) (runner, error) {
	info, err := file.Stat()
	if err != nil || os.Geteuid() != 0 {
		return runner{path: file.Name()}, err
	}
	if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
		return runner{path: file.Name(), user: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}}, nil
	}
	if runtime.GOOS != "linux" {
		return runner{}, fmt.Errorf("on this system root cannot safely try a program in %s: give that folder to the node's user", filepath.Dir(file.Name()))
	}
	readOnly, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd())) // no file runs while it is open for writing
	return runner{path: "/proc/self/fd/3", files: []*os.File{readOnly}}, err
}

func (r runner) close() {
	for _, file := range r.files {
		_ = file.Close() // nothing was written through it
	}
}

// runProbe has another program call its own Probe. Every release must keep this command line, and its output.
func runProbe(ctx context.Context, run runner, f *config.Folder) (roster.Program, error) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	cmd := exec.CommandContext(ctx, run.path, "upgrade", "probe", f.Dir, "--json")
	cmd.WaitDelay, cmd.ExtraFiles, cmd.SysProcAttr = time.Second, run.files, &syscall.SysProcAttr{Credential: run.user}
	out, err := cmd.Output()
	var said struct {
		roster.Program
		Error string `json:"error"`
	}
	_ = json.Unmarshal(out, &said) // anything else says nothing
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		words, _, _ := bytes.Cut(bytes.TrimSpace(exit.Stderr), []byte("\n"))
		err = fmt.Errorf("%.300s (%w)", cmp.Or(said.Error, string(words), "it said nothing"), err)
	}
	if err == nil && said.Protocol == 0 {
		err = errors.New("it is not Keelstone")
	}
	return said.Program, err
}

// Probe reports why this program could not take over a node's folder. It only reads, and the node may be running.
func Probe(f *config.Folder) error {
	if config.IsMachine(f.Dir) { // it has no data
		return nil
	}
	format, err := formats.Of(disk.ReadOnlyOS(f.Path(config.DataDir)))
	if err != nil && (f.Self().Role != roster.Gateway || errors.Is(err, formats.ErrLater)) { // a gateway runs with no data
		return err
	}
	if format = max(format, f.Roster.Release.Format); format != 0 && !Own().Keeps(format) {
		return fmt.Errorf("the network stores format %d, and this program keeps formats %d to %d", format, formats.Oldest(), formats.Newest())
	}
	if _, err := f.Signer(); err != nil {
		return err
	}
	if _, err := f.Effective(config.Settings{}); err != nil {
		return err
	}
	return inspect.Opens(f)
}
