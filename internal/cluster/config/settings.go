package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"strconv"
	"strings"
	"time"
)

// Settings are the choices that can differ from one run of a node to the next.
// A zero field is not set, unless Zero says so.
type Settings struct {
	// MemoryCap caps an aggregator, page cache included.
	MemoryCap Size `json:"memory_cap,omitzero"`
	// CertifyDelay holds back each certificate until this long after its round closes.
	CertifyDelay Duration `json:"certify_delay,omitzero"`
	// CertifyTimeout is how long an attempt to certify may take.
	CertifyTimeout Duration   `json:"certify_timeout,omitzero"`
	LogLevel       slog.Level `json:"log_level,omitzero"`
	Zero           Zeros      `json:"zero,omitzero"`
}

// Zeros says which settings were given as zero.
type Zeros struct {
	CertifyDelay   bool `json:"certify_delay,omitzero"`
	CertifyTimeout bool `json:"certify_timeout,omitzero"`
	LogLevel       bool `json:"log_level,omitzero"`
}

func or[T comparable](value T, isSet bool, other T) T {
	if isSet {
		return value
	}
	return cmp.Or(value, other)
}

// Or returns s, with its unset fields taken from other.
func (s Settings) Or(other Settings) Settings {
	return Settings{
		MemoryCap:      cmp.Or(s.MemoryCap, other.MemoryCap),
		CertifyDelay:   or(s.CertifyDelay, s.Zero.CertifyDelay, other.CertifyDelay),
		CertifyTimeout: or(s.CertifyTimeout, s.Zero.CertifyTimeout, other.CertifyTimeout),
		LogLevel:       or(s.LogLevel, s.Zero.LogLevel, other.LogLevel),
	}
}

// LogValue implements slog.LogValuer.
func (s Settings) LogValue() slog.Value {
	return slog.GroupValue(slog.Any("memory_cap", s.MemoryCap), slog.Any("certify_delay", s.CertifyDelay), slog.Any("certify_timeout", s.CertifyTimeout))
}

type upFile struct {
	Version int `json:"version"`
	Settings
}

// SaveUpSettings records what `keelstone up` was given, so that a node which
// is restarted by hand runs as its neighbours do.
func (f *Folder) SaveUpSettings(s Settings) error {
	if old, err := f.upSettings(); err == nil && old == s {
		return nil
	}
	return WriteJSON(f.Path(UpFile), upFile{Version, s})
}

func (f *Folder) upSettings() (Settings, error) {
	var up upFile
	if err := ReadJSON(f.Path(UpFile), &up); !errors.Is(err, fs.ErrNotExist) {
		return up.Settings, err
	}
	return Settings{}, nil
}

// Effective returns the settings to run with: flags, then those of the last
// `keelstone up`, then those of config.json.
func (f *Folder) Effective(flags Settings) (Settings, error) {
	up, err := f.upSettings()
	return flags.Or(up.Or(f.Settings)), err
}

// GroupName names the control group that caps this node.
func (f *Folder) GroupName() string { return fmt.Sprintf("keelstone-%s-%x", f.Name, f.PublicKey[:4]) }

// Duration is a time.Duration that is written like "1.5s", and is not negative.
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < 0 {
		return fmt.Errorf("%q is not a duration such as 1.5s or 250ms", text)
	}
	*d = Duration(parsed)
	return nil
}

// Size is a number of bytes that is written like "2GiB". As in control groups
// and systemd, a bare K, M, G or T is binary; KB, MB, GB and TB are decimal.
type Size int64

const sizePrefixes = "kmgt"

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) {
	unit := ""
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if s == 0 || s%1024 != 0 {
			break
		}
		s, unit = s/1024, larger
	}
	return fmt.Append(nil, int64(s), unit), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	number := strings.TrimSuffix(strings.ToLower(string(text)), "b")
	scale := 1.0
	if at := strings.IndexAny(number, sizePrefixes); at >= 0 && (at == len(number)-1 || number[at+1:] == "i") {
		base := 1024.0
		if strings.EqualFold(string(text[min(at+1, len(text)):]), "b") {
			base = 1000
		}
		scale, number = math.Pow(base, float64(1+strings.IndexByte(sizePrefixes, number[at]))), number[:at]
	}
	n, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	n *= scale
	if err != nil || !(n >= 0 && n < 1<<53) {
		return fmt.Errorf("%q is not a size such as 2GiB or 512MiB", text)
	}
	*s = Size(n)
	return nil
}
