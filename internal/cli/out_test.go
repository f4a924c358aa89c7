package cli

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
)

func TestOutSparesAKeyInAnyForm(t *testing.T) {
	u := newUser(t)
	key, err := rsa.GenerateKey(rand.Reader, 1024)
	u.check(err)
	der := x509.MarshalPKCS1PrivateKey(key)
	armored := func(kind string) string { return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})) }
	for name, contents := range map[string]string{
		"rsa": armored("RSA PRIVATE KEY"), "ecparam": armored("EC PARAMETERS") + armored("EC PRIVATE KEY"),
		"passphrase": armored("ENCRYPTED PRIVATE KEY"), "ssh": armored("OPENSSH PRIVATE KEY"), "der": string(der),
		"hex": strings.Repeat("3f", 32) + "\r\n", "jwk": `{"kty": "OKP", "crv": "Ed25519", "d": "AA", "x": "AA"}`,
	} {
		u.check(os.WriteFile(u.path(name), []byte(contents), 0o600))
		if err := proofOut(u.path(name)).check(); err == nil || !strings.Contains(err.Error(), "holds a private key") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestOutNeverWritesIntoTheOldProof(t *testing.T) {
	u := newUser(t)
	u.check(os.WriteFile(u.path("proof"), []byte("old"), 0o600))
	u.check(os.Symlink("proof", u.path("link")))
	old, err := os.Open(u.path("proof"))
	u.check(err)
	defer old.Close()
	out := proofOut(u.path("link"))
	u.check(out.check())
	u.check(out.writeBytes([]byte("new")))
	kept, err := io.ReadAll(old)
	u.check(err)
	now, err := os.ReadFile(u.path("proof"))
	u.check(err)
	info, err := os.Stat(u.path("proof"))
	u.check(err)
	if string(kept) != "old" || string(now) != "new" || info.Mode() != 0o600 {
		t.Fatalf("the old file has %q, and the name %q with mode %v", kept, now, info.Mode())
	}
	u.check(proofOut(os.DevNull).writeBytes([]byte("a device is written to, not replaced")))
}

func TestOutRefusesAFolderThatItCannotWriteBeforeAnythingIsSent(t *testing.T) {
	if _, err := os.Stat("/proc/self"); err != nil {
		t.Skip("it needs a folder that not even root can write")
	}
	if err := proofOut("/proc/self/proof").check(); err == nil || !strings.Contains(err.Error(), "cannot write") {
		t.Errorf("got %v", err)
	}
}

func TestOutAddsToAFileThatTheShellOpened(t *testing.T) {
	u := newUser(t)
	for name, flag := range map[string]int{">": 0, ">>": os.O_APPEND, "3>>": os.O_APPEND} {
		log, err := os.OpenFile(u.path(name), os.O_CREATE|os.O_WRONLY|flag, 0o600)
		u.check(err)
		defer log.Close()
		_, err = log.WriteString("earlier ")
		u.check(err)
		out, stdout := proofOut(fmt.Sprint("/dev/fd/", log.Fd())), os.Stdout
		if name != "3>>" {
			os.Stdout = log
		}
		err = errors.Join(out.check(), out.writeBytes([]byte("proof ")))
		os.Stdout = stdout
		u.check(err)
		_, err = log.WriteString("outcome")
		u.check(err)
		if text, err := os.ReadFile(u.path(name)); string(text) != "earlier proof outcome" {
			t.Errorf("with %s the file has %q: %v", name, text, err)
		}
	}
}

func TestOutRefusesWhatIsNoFileBeforeAnythingIsSent(t *testing.T) {
	u := newUser(t)
	u.check(os.Mkdir(u.path("folder"), 0o700))
	u.check(os.Symlink("loop", u.path("loop")))
	for _, name := range []string{"folder", "loop", strings.Repeat("long", 100)} {
		if err := proofOut(u.path(name)).check(); err == nil {
			t.Errorf("%.10s passes", name)
		}
	}
	u.check(proofOut(os.DevNull).check())
}

func TestOutHasStandardOutputToItself(t *testing.T) {
	u := newUser(t)
	u.up("--replicas 1")
	for _, line := range []string{"targets --dir net", fmt.Sprint("spend NET --key owner --source ", hash(1), " --payload ", hash(2))} {
		p := u.start("%s --out /dev/stdout", line)
		if code := p.wait(); code != 0 || !json.Valid([]byte(p.Stdout.String())) || p.Stderr.String() == "" {
			t.Errorf("%s exited with %d, or mixed its outcome with its file", line, code)
		}
	}
}
