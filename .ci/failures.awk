# Reads the output of a failed stage. Prints the first lines of its first failures, and then
# the name of each. If it knows none of the failures, it prints the last lines instead.
BEGIN { maxFailures = 4; linesEach = 10; maxNames = 20; width = 180 }

{ line = substr($0, 1, width); last[NR % linesEach] = line }

# Go's tests and crashes, Node's tests, and the fault scenarios.
/^ *(--- FAIL|not ok |✖ )|^(panic: |fatal error: |WARNING: DATA RACE|FAIL[ \t])/ {
	if (++failures <= maxNames) names = names line "\n"
	left = failures <= maxFailures ? linesEach : 0
}
/^(FAIL$|FAIL\t|ok  \t)/ { left = 0 }
left > 0 && NF > 0 { print line; left-- }

# After a timeout, Go lists the tests that were running.
timedOut && /^\t\t/ { if (++failures <= maxNames) names = names "timed out: " substr(line, 3) "\n"; next }
{ timedOut = /^\trunning tests:/ }

END {
	if (failures) printf "\n%s", names
	else for (i = NR - linesEach + 1; i <= NR; i++) if (i > 0) print last[i % linesEach]
}
