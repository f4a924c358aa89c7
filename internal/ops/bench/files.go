package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// CreateOutput creates a history or report file. It replaces an earlier one,
// but nothing else, so that a slip cannot destroy a key or a network file.
func CreateOutput(path string) (*os.File, error) {
	info, err := os.Stat(path)
	hasContents := err == nil && info.Mode().IsRegular() && info.Size() > 0
	if hasContents && !isOutput(path) {
		return nil, fmt.Errorf("%s exists and bench did not write it: remove it, or choose another file", path)
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
}

func isOutput(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	start, _ := io.ReadAll(io.LimitReader(f, 64))
	return bytes.HasPrefix(start, []byte(`{"event":"start"`)) || bytes.HasPrefix(start, []byte(`{"bench_report":`))
}

// Write writes a report file.
func (r *Report) Write(w io.Writer) error { return json.NewEncoder(w).Encode(r) }

// ParseReport reads what Write wrote.
func ParseReport(data []byte) (*Report, error) {
	var head struct {
		Version int `json:"bench_report"`
	}
	if json.Unmarshal(data, &head) != nil || head.Version == 0 {
		return nil, errors.New("it is not a whole file from bench --report")
	}
	if head.Version < 0 || head.Version > reportVersion {
		return nil, fmt.Errorf("the report has format version %d, and this program reads up to version %d", head.Version, reportVersion)
	}
	r := new(Report)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("the report is damaged: %w", err)
	}
	if len(r.Runs) == 0 || r.Duration <= 0 || r.Duration > maxDuration || len(r.Seconds) < wholeSeconds(r.Duration) {
		return nil, errors.New("the report is damaged: parts are missing")
	}
	for i := range r.Seconds {
		if len(r.Seconds[i].Shards) != len(r.Shards) {
			return nil, fmt.Errorf("the report is damaged: second %d does not have each shard once", i)
		}
	}
	return r, nil
}
