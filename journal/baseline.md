# The baseline

Commit `664322d`, which the journal calls the baseline, is the first that runs the main job from start to finish: `tenure up`, S3 clients, both backends, takeover.
It batches whatever has queued at each hop, with a goroutine for each connection and no pacing.

Three runs of 5 s on an idle 32-core AMD EPYC virtual machine, with the servers on 24 cores, the `ordered` backend and 1 million objects stored:

| Work | Result |
|---|---|
| 50,000 creates/s | 292–297 µs per create (gateway 160, metadata 52, storage 42, backend 41), so about 3,400 per core and second |
| Their latency | median 8.4–11.4 ms, p99 31–52 ms |
| One client's creates | median 2.06–2.21 ms |
| 16 manifests with one writer each | 3,813–4,279 replaces/s |
| 100,000 reads/s | 181–183 µs per read, p99 6.4–31 ms |

To measure it with the present load generator:

```sh
git worktree add ../baseline 664322d && go build -C ../baseline -o tenure ./cmd/tenure
SERVER=$PWD/../baseline/tenure scripts/bench creates
```
