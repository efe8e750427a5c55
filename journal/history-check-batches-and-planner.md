# An independent check of batched requests, the planner, three copies and jobs

A model that wrote none of the code recorded clients' requests on real processes under load and faults, with both backend models, with and without TLS. **No request got a wrong answer, and no write was lost.**
It made 27 runs on ten commits from `49babf73` to `a4729481`. The last five, on `a4729481`, had 549,000 requests and a longest outage of 3.6 s.

It checked P1 to P5, revocation (R30), pipelining (R34), three copies (R39), job credentials (R40), content-addressed rules, and the upgrade from `684e2d1`.

| | Count |
|---|---|
| Requests | 4.8 million |
| Operations checked for linearizability | 644,000 |
| Requests on raw connections, each with one expected answer | About 2.5 million |
| Replays of request IDs | 218,000 |
| Random faults, beside the scripted ones | About 345 |
| Revocations of keys and roles | About 1,300 |

The checker caught all five planted violations: a wrong byte, a false 404, a second winner, a wrong writer and a wrong permission.

## Finds

- Just after a change of the controller, `tenure bucket set --copies 3` blamed missing space, since servers that had not reported counted as full. `452cb64e` fixes that.
- A blob's copy onto itself with other headers gets 403, while the manual said that any repeat succeeds. The refusal is that of `create-only`, so the manual was corrected. bazel-remote's refresh may meet it.

The longest outage after one fault was 7.3 s, at a load average above 200. Three rounds of overlapping faults exceeded 10 s. In two, of 16 and 32 s, two backend servers of one set were down.
The third, of 22 s, fell into 25 s of continuous short faults with repeated takeovers, and was not fully traced.

## Not covered

The loss of unsynced writes, disk errors, cores that move between processes, 48 or more metadata servers, HTTPS on the S3 port, real SDKs, expiring credentials, a lasting overload, and a pause aimed at a gateway's source of maps.
34 histories of buckets were skipped because of unknown outcomes.
