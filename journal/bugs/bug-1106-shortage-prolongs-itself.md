# Bug 1106: collection prolongs the shortage of a nearly full store

**Found by** a simulation of the case that [the cache's fix](../full-cache-disks.md) had left out: random overwrites in a bucket that is no cache.

**Cause.** A shortage admits every volume that is under 95% live, in a backlog of half the relocatable space. Until a volume is removed, its copies and its added headroom take twice its size from clients.
So space stayed short, and collection kept copying volumes with almost no garbage. Relocation was not slow: it copied too much.

**Fix.** The backlog of volumes that only a shortage admits is a 32nd of the stored bytes. In eight seeds of `TestNearlyFullStoreKeepsUpWithOverwrites`, 116 to 374 of 1,344 writes were refused before, and 0 to 2 after.
The relocations fell from 7,200-10,000 to 2,800-3,000.

Each cell below has the refused writes of 2,390, and the relocations, in one simulated run on 64 MiB with objects of 8 kB. The turnover is the time in which the writes equal the space for clients.

| Servers | Live | Turnover | Before | **A 32nd** | A 64th |
|---|---|---|---|---|---|
| 12 | 80% | 1,600 s | 4; 5,624 | 0; 3,727 | 0; 3,624 |
| 12 | 88% | 1,600 s | 733; 33,497 | 0; 9,190 | 0; 8,793 |
| 12 | 93% | 1,600 s | 941; 32,540 | 0; 23,839 | 5; 13,599 |
| 12 | 80% | 400 s | 578; 9,896 | 0; 3,734 | 53; 2,488 |
| 12 | 88% | 400 s | 1,239; 8,293 | 360; 5,947 | 655; 3,090 |
| 12 | 93% | 400 s | 1,828; 6,167 | 1,255; 5,766 | 1,097; 3,370 |
| 4 | 80% | 1,600 s | 2; 5,058 | 0; 4,373 | 0; 4,256 |
| 4 | 88% | 1,600 s | 2; 12,277 | 0; 11,102 | 0; 11,169 |
| 4 | 93% | 1,600 s | 6; 35,090 | 12; 27,823 | 111; 16,209 |
| 4 | 80% | 400 s | 6; 4,897 | 0; 4,265 | 282; 2,760 |
| 4 | 88% | 400 s | 87; 11,359 | **334**; 6,673 | 955; 3,551 |
| 4 | 93% | 400 s | 603; 14,562 | **1,109**; 7,454 | 1,479; 3,879 |

**Cost.** The two marked cases are worse, and the ninth row slightly. In the marked ones, every round of 5 s began with an empty backlog and stopped at the limit, so collection moved 1.1 MB a round where it had moved 2.2 to 2.6 MB.
Rounds of 2.5 s undo that. These are later single runs on four servers, with the refused writes at 88% and 93% live:

| Limit of collection | Before | A 32nd | A 32nd, with rounds of 2.5 s |
|---|---|---|---|
| The rounds: the marked cases | 88; 571 | 284; 949 | 78; 321 |
| The copying, as in a large store: 30 kB/s for each owner, a turnover of 800 s, and a 20th as the other limit of the backlog | 1,564; 2,073 | 1,298; 1,837 | |

So the limit costs only where the owners can copy a 32nd of the data within a round. At the default rate, that is under 10 GiB for each owner, and it takes a turnover of minutes.
In a large store it replaces a 20th. If the scans of the index limit collection there, it can thus slow it by up to three eighths. That figure is computed, and no large real store was run. The limit stays.

**What failed.** Lifting the limit while the store is full left 653 refusals in the fifth row. Lifting it for volumes with at least 60 or 75% of the best one's garbage hardly helped the marked cases, and brought a few refusals back elsewhere.
