package main

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
)

// ticksPerSecond is the unit of CPU time in /proc.
const ticksPerSecond = 100

func halfTheCores() int { return max(runtime.NumCPU()/2, 1) }

// machine names what the figures depend on most.
func machine() string {
	data, err := os.ReadFile("/proc/cpuinfo")
	if err != nil {
		return fmt.Sprintf("%s/%s, %d cores", runtime.GOOS, runtime.GOARCH, runtime.NumCPU())
	}
	info := map[string]string{}
	for line := range strings.Lines(string(data)) {
		key, value, _ := strings.Cut(line, ":")
		info[strings.TrimSpace(key)] = strings.TrimSpace(value)
	}
	return fmt.Sprintf("%s (family %s, model %s), %d cores, avx512ifma %t", info["model name"], info["cpu family"], info["model"],
		runtime.NumCPU(), slices.Contains(strings.Fields(info["flags"]), "avx512ifma"))
}

func readProc(pid int, file string) string {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	return string(data)
}

func cpuSeconds(pid int) float64 {
	stat := readProc(pid, "stat")
	fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:])
	if len(fields) < 13 {
		return 0
	}
	user, _ := strconv.ParseFloat(fields[11], 64)
	system, _ := strconv.ParseFloat(fields[12], 64)
	return (user + system) / ticksPerSecond
}

// cpuSeconds includes what the node had used when it was last killed.
func (n *network) cpuSeconds(name string) float64 {
	stored, _ := n.killedCPU.Load(name)
	earlier, _ := stored.(float64)
	return earlier + cpuSeconds(n.pid(name))
}

func peakMiB(pid int) float64 { return numberAfter(readProc(pid, "status"), "VmHWM:") / 1024 }

// meterCores returns a function that says how many cores each role has used since,
// leaving out some time in which they had no load.
func (n *network) meterCores() func(idle time.Duration) string {
	start, before := time.Now(), map[string]float64{}
	for _, name := range n.nodes("") {
		before[name] = n.cpuSeconds(name)
	}
	return func(idle time.Duration) string {
		used := map[string]float64{}
		for _, name := range n.nodes("") {
			role, _, _ := strings.Cut(name, "-")
			used[role] += n.cpuSeconds(name) - before[name]
		}
		text := "cores"
		for _, role := range slices.Sorted(maps.Keys(used)) {
			text += fmt.Sprintf(" %ss %.2f", role, used[role]/(time.Since(start)-idle).Seconds())
		}
		return text
	}
}
