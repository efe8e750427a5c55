# A hot manifest: syncs in series or overlapped

## Problem

One writer of one manifest gets about 430 replaces/s, against a target of 1,000. Each replace waits for the body's sync, then for the log's sync, then for the fence
get. The syncs take under 1 ms of the 2.3 ms. The rest is about 14 thread wake-ups in sequence.

## Options

Committing the pointer while the body is still being written is unsafe. If the gateway dies in between, readers get a version with no bytes. A successor would have to
ask the storage servers about each recent pointer, so a takeover would depend on them.

The prototype in `5948b87` puts the body into the log record as well. It is then durable on two backend servers when a reader can first see it, and the writer
is answered once the storage servers have it too. The prototype omits the second commit that would exchange the inline body for its pointer, so it understates
the cost. Three alternating runs on an idle 32-core AMD EPYC virtual machine:

| | In series | Overlapped |
|---|---|---|
| One manifest, replaces/s | 424–436 | 562–656 |
| 16 manifests, replaces/s | 3,695–3,822 | 3,964–4,249 |
| 16 manifests, p99 in ms | 6.6–6.9 | 9.9–11.8 |
| 1,000 Zipf manifests and 128 writers, replaces/s | 3,642–3,856 | 4,742–4,978 |
| p99 of 30,000 creates/s beside those, ms | 26–32 | **43–79** |

## Decision

In series; `52e40a3` removes the prototype. Overlap gains a third and still misses the target. It puts 8 KiB instead of 170 bytes into the log for each replace, on three
replicas, and creates wait behind that.

Polling instead of sleeping would remove many of the wake-ups. It would also spend whole cores at low load, so it was not built.
