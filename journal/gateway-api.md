# A protocol-neutral API in the gateway

## Problem

The S3 server had five jobs, and the gateway's store trusted it. A second front end would have had to repeat the grants, the deferred denial of a retry (R15), the arrival stamp (R16),
the gateway's own check for a revocation (R30), two parts of fingerprints, and the memory budget. Those are safety rules, and the simulator ran none of them: its clients called the store with a made-up caller.

## Decision

`gateway/api` lies between every front end and the store. An `api.Request` is a value that holds the principal, the request ID, the stamp and the memory. **Each operation authorizes itself, and overwrites the caller of its input.**
A test enumerates the methods by reflection, so a new one that does not fails. A missing stamp counts as the oldest, so a front end that forgets it gets refusals, and no write applies twice.

| Option | Why not |
|---|---|
| The front end authorizes, and passes a token | Nothing ties the token to the key or the permission of the call. That is the old design with one more type |
| Wrappers of the store, with the principal in a `context.Context` | At least one allocation for each request, and S3 must refuse before `100 Continue`, when it has no input yet |
| Authorize early, and again in the operation | A public read would search the map twice. So the request remembers its latest decision, and the second check compares two strings |

The store keeps the derivation of request IDs and fingerprints, and the gates, since they were already below the front end. Their bytes are unchanged.

## Cost

`BenchmarkSmallRequests` runs the whole front end above a store in memory, with 1 KiB bodies and a key of the map. Five alternating runs on a busy machine:

| | Before | After |
|---|---|---|
| PUT, µs | 19.6 to 46.5, median 24.7 | 20.4 to 28.2, median 21.4 |
| GET, µs | 15.6 to 21.2, median 16.1 | 14.9 to 20.2, median 16.5 |
| Allocations, with those of the test's store | 5 | 4 |

The times do not differ beyond the noise. The key's ID is no longer copied. `TestSmallRequestsAllocateNothing` keeps the API itself at no allocation.

## Simulation

The clients of the history now authenticate with a key of the map, and are stamped when they send, so a paused gateway reads attempts long after their retry window. Before, the simulator dropped those.
A further client is granted a prefix and loses it, and continues a request that was authenticated before. Eight mutants cover the API. The workloads of buckets, caches and identical puts still call the store.

## What the next front ends need

[Job credentials](job-credentials.md) and [gRPC](bazel-cache.md) have been built since.

- **Job credentials** are one more way to obtain a `Principal`. Its ID scopes request IDs, so it must be the job's stable identity, with a character that no access key ID has. Its grants come from the role and the claims.
  `clustermap.Authorization` is now an array that may grow, with the same bytes as before, so it can carry what an owner needs to evaluate the role again (R30).
  The ID also selects the share of the capacity and names the writer. If a job should share its role's capacity, those uses must split in `authorizeCaller` and `authorizeLookup`.
- **gRPC** runs in goroutines, from which the API and the memory budget may be called. It needs its own stamp: a wrapper of the connection must note the cluster time *before* a read that finds the socket empty, and a stream must take the
  stamp of the read that held its first frame. The time at which the handler starts is wrong after a pause. A batch is one `Request`, as `DeleteObjects` is; one call for each owner needs a new method of the store.
- **A path without a task for each request** can keep its `Request`s in an array. Authentication and authorization wait only if the map is not recent, the key or the public prefix is unknown, or the secret is wrong. Such a request must move to a task, which needs a variant of `FindAccessKey` that never waits.
