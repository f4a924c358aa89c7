# The explorer ignored a file that was dropped early

**Found by** the test "every dropped file is checked", which failed CI once.

**How it showed.** A file dropped while the page loaded, or just as its form appeared, got no verdict.

**Cause.** The form added its listeners, and cleared itself, in effects that run after the first paint. Before `network.json` came there was no listener at all.

**Fix.** `drops.ts` listens as soon as the script runs, and keeps files until the form exists. The form reads the address bar before it is painted, and only then takes them. Moving only the listeners would have left the clearing to wipe the verdict, or a typed ID.

**Test.** "a file is checked though it is dropped while the page loads, or before the form is painted" holds back `network.json` to force both moments. It failed before.

**Cost.** None. A drop before the script itself has loaded is still the browser's to handle.
