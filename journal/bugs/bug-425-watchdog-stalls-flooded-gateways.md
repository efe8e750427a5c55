# Bug 425: the tests' watchdog stalled a flooded gateway on a busy machine

**Found by** two runs of the CI on a crowded machine. The watchdog runs only in tests, so no deployment was affected.

**How it showed.** In `TestFaults`, "kill during an overload of the backend" failed once with "shard 0 served no write and read within 10s", and once with three consecutive `503 SlowDown` for the prober.
Those runs have no traces, so the cause comes from repetitions beside busy loops, with data in memory.

**Cause.** The watchdog dumped all stacks whenever it found the same task on a loop in two samples, 10 ms apart. On a busy machine that task was usually just waiting for the CPU.
A flooded gateway has up to 3,200 goroutines, and one dump stopped it for up to 1.2 s. The flood's backlog grew meanwhile, and so did the number of goroutines.

**Fix.** While the process has had under three quarters of a core since it first saw the task, the watchdog waits 0.1 ms for each goroutine before a dump, unless no other thread is runnable.
The table is from a first version without that exception. A second reader found that it missed all 20 waits of 60 ms in an idle process with 1,000 goroutines.

Each run had both forms of the scenario, with seed 2 or 3, on two cores. The versions alternated, apart from the first run of each.

| Busy loops | Code | Failed runs | Part of the flood that the gateway spent in dumps | Longest input delay of a second, median | The flood's goodput |
|---|---|---|---|---|---|
| 4 | Before | 1 of 7 | 26 to 45% | 249 to 1,411 ms | 56 to 194/s |
| 4 | After | 0 of 7 | Under 1% | 11 to 66 ms | 144 to 232/s |
| 6 | Before | 2 of 4 | 43 to 68% | 1,156 to 2,908 ms | 21 to 135/s |
| 6 | After | 0 of 4 | Under 1% | 20 to 144 ms | 139 to 222/s |

All three failures were of the first kind. The prober's access key was refused or had to retry in three of the runs before the fix, and in none after it.
In the reader's own runs with six busy loops, the first version failed 1 of 5, and the present one none of 5.

**What is left is the CPU time.** During the flood, the scenario uses 1.2 to 1.4 cores, of which the test's clients and proxies take 0.43. With 1.0 to 1.2 cores, all 11 runs above passed.
With 0.76 to 0.86 of one core, all 6 runs with the fix failed, and so did all 3 without a watchdog.

- A request then takes 1 to 4 s, and the check of shard 0 needs up to six in sequence within 10 s.
- The gateway admits only about 70 requests/s, half of them the prober's and the verifier's. Their key is then no longer below an equal share, so it may be refused.
  One run without a watchdog failed with three refusals in that way.

| Attempt | Result |
|---|---|
| After a dump, take no sample for 50 times its duration | Single dumps still stopped the gateway for up to 0.8 s, and each hides real stalls for many seconds |
| Count a listing as 1 request toward its share, instead of 41 for its limit of 1,000 keys | On 0.8 cores the light key got no refusal in 5 runs, against 11 in one of 5. All 10 runs failed anyway, and a low cost [lets a flood of listings seem light](../flow-control.md#fairness-again) |

**Test.** `TestWatchdogDefersTheStackDumpOfATaskThatGetsNoCPUTime`. `TestFaults` is unchanged.

**Cost.** In a busy process that gets little CPU time, the watchdog misses a wait that is shorter than that delay, and begins to count a computation after it. The delay is 15 ms with the 150 goroutines of a node without a flood, and 0.3 s with 3,000.
