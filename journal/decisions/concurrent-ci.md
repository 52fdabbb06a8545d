# CI in concurrent groups

## Problem

`.ci/run` took 1,111 to 1,274 s on 32 cores. It built three times, and ran its stages and Maven's modules one after another, so most cores were idle.

## Options

| Option | Result |
|---|---|
| Everything at once, fault runs included | Beside other work, at a load average of 140, `wipe-in-outage` failed: its lease of 8 s expired before the outage ended. |
| One build; concurrent groups; the simulation, the linters and Spin at a lower priority; the fault runs afterwards | **Chosen.** See the times below. |
| Fewer seeds or scenarios | Not allowed: it weakens a check. |

Below 16 cores the groups run in sequence.

One run from a fresh clone, on 32 otherwise idle cores, took 664 s and 232 core-minutes, with more tests than before. Its longest
chain is the build (about 90 s), the unit tests' modules (397 s) and the fault runs (164 s).

## Wrong guesses

- I expected half the time. The run is mostly bound by CPU, so concurrency alone cannot get there. The next gain has to come from cheaper tests.
- I took the steps for independent. The build installed the npm packages a second time, and removed `tsc` under the linters. They are now installed once, before the steps.
- I took a failure of `ObjectApiTest` for starvation. The test had a race that the load exposed: its object could reach an idle timeout of 1 s before the first socket, and activate at that socket's node.
- The fault runs and the upgrade check start only if the other groups pass, so their failures stay hidden for a run. The upgrade check patched a deleted file, and two runs of CI did not show it.
