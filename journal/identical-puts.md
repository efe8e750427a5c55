# An identical PUT under `create-only`

## The problem

The manual offered `create-only` for build caches. Build tools send no condition, so the loser of a race got 403. Such a PUT should succeed if
it changes nothing, without trusting MD5, and without any cost for a create with `If-None-Match`.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Compare ETags | Two bodies with one MD5 can be made in seconds. The second writer would be told that its bytes are stored |
| Store a SHA-256 in every version | It costs every create a hash and 32 bytes of index |
| Store a SHA-256 only for PUTs without a condition | Objects that were created with a condition, by a multipart upload or before the rule have none, so a comparison of bytes is needed anyway |
| Answer 200 from a read, and store nothing | The answer would rest on another request's copies and leave no outcome, and the object could expire a moment later |
| **The owner filters by size, MD5 and headers. The gateway compares the two stored bodies, and sends the put again** | Chosen. A duplicate costs two more calls to the owner and two reads. No other write takes a new step |

The first sketch made the duplicate a new version with its own creator. Then each success invalidates the comparisons of all other racers, and
N racers need up to N rounds. So the version keeps its creator and `Last-Modified`, takes the new pointer and write time, and the outcome gets its own entry.

## What it does not fix

We expected this to make `create-only` suit every build tool. `test/clients` holds each upload in a proxy until two builds have sent it.
With `create-only` on the whole bucket:

| Tool | Result |
|---|---|
| sccache 0.11, Nix 2.3, Bazel 7.7's `cas/` | No refusal |
| Gradle 9.3 | 403: the two entries of one task differ |
| Bazel's `ac/` | 403 for both actions, for the same reason |
| ccache 4.14 | A build of the same source with another header gets no direct hit, because its manifest cannot be extended |

So the manual recommends the rule for each tool separately. With blobs evicted and action entries kept, Bazel 7.7 fails with "Missing digest" by default,
and rebuilds with `--remote_download_outputs=all`.
