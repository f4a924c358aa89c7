package cgroup

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// unlimited is below the number by which version 1 says "no limit", whatever the page size.
const unlimited = 1 << 62

// Limit returns the memory limit that the caller is already under, such as its
// container's. It only reads.
func Limit() (bytes int64, limited bool) {
	p, err := find()
	if err != nil {
		return 0, false
	}
	return p.limit()
}

// limit is the lowest of the group's own, and those of the groups above it: the kernel lets a group be given more than its parent has.
func (p *Parent) limit() (bytes int64, limited bool) {
	// Version 1 works that out itself, also for the groups that a container cannot see.
	if bytes, known := keyed(filepath.Join(p.dir, "memory.stat"), "hierarchical_memory_limit"); known {
		return bytes, bytes < unlimited
	}
	bytes = unlimited
	for dir := p.dir; ; dir = filepath.Dir(dir) {
		// Past version 2's memory.high a process is not killed, but is slowed until it is of no use.
		for _, file := range []string{p.limitFile(), "memory.high"} {
			text, _ := os.ReadFile(filepath.Join(dir, file))
			if n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				bytes = min(bytes, n)
			}
		}
		if len(dir) <= len(p.top) {
			return bytes, bytes < unlimited
		}
	}
}

// keyed reads one value from a file of lines that each have a key, a space and a number.
func keyed(file, key string) (value int64, found bool) {
	text, _ := os.ReadFile(file)
	for line := range strings.Lines(string(text)) {
		if number, ok := strings.CutPrefix(strings.TrimSpace(line), key+" "); ok {
			value, err := strconv.ParseInt(number, 10, 64)
			return value, err == nil
		}
	}
	return 0, false
}

func (p *Parent) limitFile() string {
	if p.v2 {
		return "memory.max"
	}
	return "memory.limit_in_bytes"
}
