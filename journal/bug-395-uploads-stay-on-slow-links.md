# Bug 395: uploads stay on slow storage servers while healthy ones are idle (open)

**Found by** an independent model, testing the fix of [bug 187](bug-187-window-after-a-bandwidth-drop.md), which made it worse.

**How it showed.** The links of four of six storage servers dropped to 4 Mbit/s, and eight gateways each got sequential PUTs of 2,000 KiB. In three runs 8 of 114 failed, and the slowest took 31 s to over 40 s.
With `43cfe07`, 4 of 137 failed, and none took over 10.1 s. With the same servers paused, none failed.

**Cause,** from reading the code, and not traced. A chunk that advances to two slow servers is repeated only once, after 10 s, and that repeat may go to slow servers too.
From the third attempt on, progress still prevents a repeat, but no longer extends the timeout.

**What failed.** Real processes, two runs each, with a client timeout of 40 s:

| Build | Failed | Slowest in each run |
|---|---|---|
| Unchanged | 6 of 70 | Both over 40 s |
| Every advancing attempt is repeated after 2 s, if some volume seems healthy | 7 of 75 | Both over 40 s |
| That, and every attempt's progress extends the timeout | 3 of 79 | 27 s, and over 40 s |

With all six links slow, at most one of eight uploads succeeded within 40 s in each build.
Neither change removed the failures or the long waits, so neither was kept. Bug 187's fix stays, since that bug failed many more requests.

**Left to try.** A gateway avoids a slow server for only one second after its last overdue append. It could keep each server's last chunk latency, and send a repeat to the volume with the lowest.

**Test.** `TestUploadsLeaveTheSlowLinksOfMostServers` is expected to fail: its uploads take up to 23 s.
