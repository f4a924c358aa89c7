package keeper

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A process is reported to have ended only once its memory is freed, which for a replica is a third of a second
// or more. But each thread lets go of that memory first, when it can run no more of the program and has no system
// call under way. Linux shows that, so the successor need not wait for the rest. Elsewhere it does wait.

const lookEvery = 2 * time.Millisecond

// awaitEnded reports whether a process was seen to stop running its program, by exit or exec, before ctx ended.
func awaitEnded(ctx context.Context, pid int) bool {
	self, _ := os.Readlink("/proc/self")
	if self != strconv.Itoa(os.Getpid()) || lacksCode("/proc/self") { // another namespace's, or a sandbox's that shows no code
		return false
	}
	for ; ctx.Err() == nil; time.Sleep(lookEvery) {
		if ended(fmt.Sprint("/proc/", pid)) {
			return true
		}
	}
	return false
}

// ended looks at the first thread first, as no other can start once that has gone. A listing
// can skip a thread while another exits, so it must have as many as were counted before it.
func ended(process string) bool {
	if !lacksCode(process) {
		return false
	}
	status, _ := os.ReadFile(process + "/status")
	threads, err := os.ReadDir(process + "/task")
	return err == nil && strings.Contains(string(status), fmt.Sprintf("\nThreads:\t%d\n", len(threads))) &&
		!slices.ContainsFunc(threads, func(thread os.DirEntry) bool { return !lacksCode(process + "/task/" + thread.Name()) })
}

func lacksCode(thread string) bool {
	const text = 3 // the field
	pages, _ := os.ReadFile(thread + "/statm")
	fields := strings.Fields(string(pages))
	return len(fields) > text && fields[text] == "0"
}
