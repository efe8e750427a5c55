# Revoking a key or a public prefix

## The problem

Only gateways checked permissions, from a map up to 2 s old. An audit showed two consequences on real processes. A gateway that was paused for 0.15 s
returned an object that had been written after its prefix was closed. A PUT whose body arrived 20 s after `tenure key delete` committed.
`test/s3/revocation_test.go` reproduces both: at `6a2e6f6` the GET, the PUT and a late lifecycle PUT all get 200.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| The gateway checks again after the body has arrived | It can pause after any check |
| The command waits for every gateway | Gateways are not members, and a paused one would block a revocation for ever. A lease would make safety depend on clocks |
| The gateway checks after the owner's reply, with a map at least as new as the owner's | Right for reads, but a write has committed by then. It also adds a wait whenever the owner's map is newer, which is often |
| The owner evaluates every request's permission | It needs the key's ID in each lookup, which is an allocation when the request is decoded, and a search of the keys |
| **The request carries a map version and a 64-bit ID of the secret, and the map carries the version of its last revocation** | Chosen. The common path compares two integers. Only a request that overlaps a revocation scans the keys |

## Details that were wrong in the first sketch

- A lower bound of the authorizing map's version is not enough. An owner whose map lies between the bound and the real version would not know a new key, and
  would record a false 403. So the lookup of a key returns the version of its map.
- The owner must record the refusal. Otherwise a delayed attempt could commit after the client saw 403, once the permission was granted again.
- The key's ID does not identify a permission: a rotation without overlap keeps the ID. So the request names the secret.
- The controller decides S3 requests too, and answers about buckets come from the gateway's own map. Both needed the same check.
- A repeated `key delete` says that the key does not exist. It must wait for the owners as well, since the first command may have timed out in that wait.

## What it costs

A revocation needs an owner for every shard, as a change of write rules does. The map is committed even if that wait fails.
A key's expiry is still checked only when a request arrives, because owners use no wall clock.
