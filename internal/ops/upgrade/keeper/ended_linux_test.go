package keeper

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"testing"
)

func TestAProcessCountsAsEndedOnlyOnceItRunsNoMore(t *testing.T) {
	if lacksCode("/proc/self") {
		t.Skip("this system does not show it")
	}
	cmd := exec.Command("sh", "-c", "echo; read line")
	input, errIn := cmd.StdinPipe()
	output, errOut := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil || errIn != nil || errOut != nil {
		t.Fatal(err, errIn, errOut)
	}
	defer func() { _ = cmd.Wait() }()
	_, _ = bufio.NewReader(output).ReadByte()
	for _, pid := range []int{cmd.Process.Pid, os.Getpid(), -1} {
		if ended(fmt.Sprint("/proc/", pid)) {
			t.Errorf("process %d counts as ended", pid)
		}
	}
	input.Close()
	if !awaitEnded(t.Context(), cmd.Process.Pid) {
		t.Error("its end was not seen")
	}
}
