# The gateway's CPU time for a small request

## Problem

At 22,000 creates/s a gateway took 78 µs for each, and the floor's about 50. The profile had 36% in the kernel, 26% in MD5 and SHA-256, and 38% in some 300 functions, of which only
`memmove` (3.3%) and the header parser (1.5%) exceeded 1%. The virtual machines have no performance counters, so the cause of that flat part had to be found by trial.

A core's speed varies more than most gains here. So some trials compare two gateways of one run, and others divide the samples of user code by those of MD5.

## Tried

| Change | Guess | Result |
|---|---|---|
| Stages: up to 16 clients first all read, then all parse; responses are all built, then all written | The kernel evicts our code from the instruction caches | No gain. User time of a create was 58–67 µs with it and 58–68 without, and that of a read 17–21 and 16–21 (four runs each, swapped between two gateways, on a busy machine). Not kept |
| MD5 and SHA-256 alternate every 64 to 256 bytes | They use different units, so one hides behind the other | No gain: 20.8–22.6 µs for 8 KiB against 21.2. Not kept |
| Profile-guided optimization | Inlining suits a flat profile | No clear gain: user time over MD5 was 3.31, 3.47, 3.29 against 3.26, 3.52, 4.13. It adds 40 s to a build. Not kept |
| `b85a3e0`: one pass over the headers, dates without layouts, prepared error documents, no clock for a transfer that cannot wait, a body hashed in place | The largest named costs | These functions were about 4% of a profile before. The gain is within the noise of a run |
| Reading a resumed task's stack and request in one pass | Their cache misses would overlap | No gain: user time over MD5 was 3.01 and 3.32 against 3.13 and 2.94. Not kept |
| `ad00a02`: a PUT's state is recycled | Fewer collections and page faults | It removes 730 of the 1,300 bytes that a create allocated |
