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

// limit is the lowest of the group's own, and those of the groups above it.
func (p *Parent) limit() (bytes int64, limited bool) {
	bytes = unlimited
	for dir := p.dir; ; dir = filepath.Dir(dir) {
		text, _ := os.ReadFile(filepath.Join(dir, p.limitFile()))
		if n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			bytes = min(bytes, n)
		}
		if len(dir) <= len(p.top) {
			return bytes, bytes < unlimited
		}
	}
}

func (p *Parent) limitFile() string {
	if p.v2 {
		return "memory.max"
	}
	return "memory.limit_in_bytes"
}
