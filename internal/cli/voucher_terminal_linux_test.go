package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

func TestALongLineCanBePastedIntoATerminal(t *testing.T) {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip("no terminals here:", err)
	}
	defer keyboard.Close()
	u := &user{T: t}
	u.check(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	u.check(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	u.check(err)
	defer terminal.Close()
	go func() { _, _ = io.Copy(io.Discard, keyboard) }() // the echo

	cmd, pasted := &cobra.Command{}, strings.Repeat("payment", 3000)
	cmd.SetIn(terminal)
	for end, line := range map[string]bool{"\r": oneLine, "\r\x04": toTheEnd} {
		in := openInput(cmd)
		go func() { _, _ = keyboard.WriteString(pasted + end) }()
		text, err := in.read(t.Context(), line)
		if in.restore(); err != nil || strings.TrimSpace(text) != pasted {
			t.Fatalf("read %d of %d letters: %v", len(text), len(pasted), err)
		}
	}
	if settings, err := unix.IoctlGetTermios(int(terminal.Fd()), unix.TCGETS); err != nil || settings.Lflag&unix.ICANON == 0 {
		t.Error("line editing was left off", err)
	}
}
