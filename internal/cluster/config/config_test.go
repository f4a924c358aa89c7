package config

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestSize(t *testing.T) {
	for text, want := range map[string]Size{
		"2GiB": 2 << 30, "2G": 2 << 30, "2g": 2 << 30, "2Gi": 2 << 30, "1.5 GiB": 3 << 29,
		"2GB": 2e9, "512MiB": 512 << 20, "1000": 1000, "1000B": 1000,
	} {
		var got Size
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want {
			t.Errorf("%q is %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "G", "-1G", "2X", "2GG", "NaN", "inf", "1e30", "two"} {
		if err := new(Size).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q parsed", text)
		}
	}
}

func FuzzSize(f *testing.F) {
	f.Add("1.5GiB")
	f.Fuzz(func(t *testing.T, text string) {
		var size, again Size
		if size.UnmarshalText([]byte(text)) != nil {
			return
		}
		if written, _ := size.MarshalText(); again.UnmarshalText(written) != nil || again != size {
			t.Fatalf("%q is %d, written as %q, read as %d", text, size, written, again)
		}
	})
}

func TestFlagsOverrideUpWhichOverridesConfig(t *testing.T) {
	f := &Folder{Dir: t.TempDir()}
	f.Settings = Settings{MemoryCap: 1, CertifyDelay: 1, CertifyTimeout: 1}
	if err := f.SaveUpSettings(Settings{MemoryCap: 2, CertifyDelay: 2}); err != nil {
		t.Fatal(err)
	}
	f.LogLevel = slog.LevelError
	if got, err := f.Effective(Settings{Zero: Zeros{CertifyDelay: true, LogLevel: true}}); err != nil || got.CertifyDelay != 0 || got.LogLevel != 0 {
		t.Errorf("with flags of zero, the settings are %+v, %v", got, err)
	}
	f.LogLevel = 0
	if got, err := f.Effective(Settings{MemoryCap: 3}); err != nil || got != (Settings{MemoryCap: 3, CertifyDelay: 2, CertifyTimeout: 1}) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if err := f.SaveUpSettings(Settings{}); err != nil {
		t.Fatal(err)
	}
	if got, err := f.Effective(Settings{}); err != nil || got != f.Settings {
		t.Fatalf("a plain up left %+v, %v", got, err)
	}
}

func TestConfigIsReadStrictly(t *testing.T) {
	var c Config
	key := `"` + strings.Repeat("ab", 32) + `"`
	start := `{"version": 1, "name": "gateway-0", "public_key": ` + key + `, "operator_key": ` + key
	if err := decodeJSON([]byte(start+`, "certify_delay": "1.5s"}`), &c); err != nil || time.Duration(c.CertifyDelay) != 1500*time.Millisecond {
		t.Fatalf("got %+v, %v", c, err)
	}
	for _, text := range []string{
		`{}`, `{"version": 1}`, strings.Replace(start, "1", "2", 1) + `}`, start + `} x`, start + `, "memory_capp": "2G"}`,
		start + `, "certify_delay": "-1s"}`, start + `, "memory_cap": "2G", "memory_cap": "4G"}`,
	} {
		if decodeJSON([]byte(text), new(Config)) == nil {
			t.Errorf("%s was read", text)
		}
	}
}

func TestKeyFileIsPrivateAndNeverReplaced(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key"), NewKey()
	if err := WriteKey(path, key); err != nil {
		t.Fatal(err)
	}
	if err := WriteKey(path, NewKey()); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("writing over a key gave %v", err)
	}
	if got, err := ReadKey(path); err != nil || !got.Equal(key) {
		t.Fatalf("read another key, %v", err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("file is %v, %v", info, err)
	}
}

func TestKeyIsReadAsWindowsSavesIt(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key"), NewKey()
	if err := WriteKey(path, key); err != nil {
		t.Fatal(err)
	}
	plain, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	crlf := strings.ReplaceAll(string(plain), "\n", "\r\n")
	wide := []byte{0xff, 0xfe}
	for _, c := range []byte(crlf) {
		wide = append(wide, c, 0)
	}
	for _, saved := range []string{crlf, "\ufeff" + crlf, string(wide)} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadKey(path); err != nil || !got.Equal(key) {
			t.Errorf("%.8q gave another key, %v", saved, err)
		}
	}
}
