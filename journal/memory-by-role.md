# Each role's memory beside `684e2d1`

No role should need more memory than at `684e2d1` under the same load. Both builds ran at the same time, each as `tenure up` on four cores of a shared machine, once for each row.
The newer one is `d3ff967a` with the changes of [gateway-overload.md](gateway-overload.md).

Each cell has the mean anonymous resident memory of the role's processes after the load, in MiB: first the newer build's, then that of `684e2d1`.

| Load | Gateway | Metadata | Storage | Backend |
|---|---|---|---|---|
| `publish`, 8 KiB, 4,000/s for 30 s | 84, 88 | 67, 69 | 28, 46 | 23, 22 |
| `publish`, 1 KiB, 4,000/s for 90 s | 82, 97 | 86, 86 | 28, 71 | 61, 65 |
| `cache`, 50,000 objects, 6,000/s for 30 s | 220, 229 | 69, 81 | 30, 55 | 35, 35 |
| A million creates of 128 bytes, 256 in flight | 101, 104 | 100, 91 | 31, 81 | 70, 94 |
| 120 uploads of 8 MiB, 16 in flight | 39, 38 | 8, 8 | 48, 42 | 8, 8 |

The peaks were within 1 MiB of the final figures. In the fourth row, the newer build ran at 9,500 operations/s and the older at 5,500, so their loads differ.

Each process also maps 4 to 5 MiB more of the binary, which has grown from 47 to 55 MB. The processes of a machine share those pages, but they put the resident size of a role up to 10 MiB above the older build's at an equal rate.
No excess was clear enough to fix. Ten million objects, and rates above 10,000/s, were not compared.
