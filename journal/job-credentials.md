# Credentials for each CI job

## Problem

2,000 runners shared a few long-lived access keys: the map holds 1,000, and each update of one is a revocation for the whole cluster. A pull request's job could write what a trusted build later read,
and a poisoned object named only the shared key.

## Decision

Credentials are stateless, and hold **claims, not permissions** (R40). The session token is the encoded session, and the access key ID is its HMAC, so the token needs no signature of its own: it has 212 bytes for a GitHub job.
Only the chosen options were built. The others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| What the token holds | The claims that the role uses | Expanded grants: narrowing a role would have to revoke all of its jobs or none. All claims: GitHub's make about 1 KB, which each request would hash |
| How an owner detects a narrowing | Each request carries the claims, and the owner evaluates the role if its map has a later revocation | Refusing every request that overlaps a change of its role records false 403s for as long as gateways lag, up to 2 s. A new status that sends the gateway back to its map touches every resend path |
| A slash in a claim | It becomes `~`, and a `~` is refused | Keeping it lets the branch `a` write under the branch `a/b`. Percent-encoding needs `%252F` in a URL. Git allows no `~` in a ref |
| A token without a scope's claim | The exchange fails, and names the claim | Dropping the scope gives a 403 much later, without a cause |
| Basic and Bearer | The password is the secret, a dot and the token | The token alone: presigned URLs reveal it. The token inside the access key ID would need no third field, but STS limits an ID to 128 characters |
| Share of the capacity | The role's | One for each job lets a sender take as many shares as it can start jobs, and grows every table of tenants |
| The writer | The role through the shard's [table](writer-ids.md), and the job's name in the version | The table never forgets an entry. The price is about 45 bytes in each version |
| The cache of sessions | 32,768 atomic pointers, four to a set | A map needs a lock that all event loops write to, and a policy of eviction |
| The library | go-jose, with 90 lines of our own for the issuer's keys | go-oidc's key set has no age, so a withdrawn key stays valid until an unknown one appears |

`RoleSessionName` is chosen by the client and changes with a refresh, so it is in no request ID and no log.

## Cost

One gateway, three servers of each other role, on six cores of a busy machine, with 1 KiB objects in an open loop. Runs of 4 s alternate between an access key and a job. The figure is the CPU time of all nodes.

| µs for each request | Access key | Job | Median ratio of the pairs |
|---|---|---|---|
| `publish` at 20,000/s, 10 pairs | 183.0 (175 to 188) | 184.8 (179 to 189) | 1.013 |
| `read` at 40,000/s, 14 pairs | 99.5 (93 to 112) | 99.0 (89 to 114) | 0.985 |

Single runs vary by more than the difference. These runs have one session, so `BenchmarkSessions` covers the rest: a lookup takes 0.10 µs with one session, 0.20 µs with 2,000, and 11 µs on a miss.
An exchange takes 0.24 ms of CPU with a stored RSA key. The map had 29 versions in a minute with 2,000 jobs, each with an exchange and a write, and 30 in an idle minute: those advance the cluster time.

## Wrong guesses

- The first password joined the secret and the token with a colon. A tool that splits `user:password` at every colon would cut it short, so it is now a dot.
- Two tests of the wait for the owners sent requests right after a revocation. The mutants without that wait survived, because owners usually have the map by then anyway. The test now pauses an owner.
- The route of STS answered an anonymous `POST /` without an action with 400. An existing test requires 401 or 403 from every operation, and was right: that request is not one of STS.
