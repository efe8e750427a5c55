# ETags that never revive a stale If-Match, and still are MD5s

## Problem

The first release gave every replace an opaque ETag, derived from the previous ETag and the new content, so that A, B, A could not
make a stale `If-Match` true. `rclone sync --checksum` and `s3cmd sync` treat an ETag with a dash as "no MD5" and compare sizes. After a replace of `v=1` by `v=2`
both exited with 0 and left `v=1` in the backup. One property had been bought with a wrong answer in another place.

## Options

| Option | Stale `If-Match` | Sync tools | Cost |
|---|---|---|---|
| Always the MD5, as S3 | True again after A, B, A | Right | None |
| Always opaque | Never true | Miss changes of equal size | None |
| Opaque, but without the dash | Never true | See the change, then fail their integrity check of the download | None |
| The MD5, unless the key ever had it | Never true | Right, except for restored content | An entry for each version, for ever |
| **The MD5, unless the key had it within the outcomes' retention** | True again only after two hours, with identical bytes | Right, except for recently restored content | An expiring entry of 10 bytes and a filter probe for each replace |

Only the first and the last were built. A create of a new key pays nothing: it displaces nothing, and looks nothing up.

## Details that were easy to get wrong

- An opaque ETag must depend on the request ID. With only the previous ETag and the content, a put of B followed by a replace with A gives the same tag each time.
- Puts and deletes must record what they displace, or put A, put B, replace with A revives A.
- The first release recorded nothing, so after the upgrade every replace stays opaque for one retention. That needs the time of the upgrade. A marker in each shard would have
  added a backend read to every takeover. A marker written by a shard's first replace would have started the two hours when a rarely replaced key was next written, which may be
  months later. So the controller stamps each old bucket, and new buckets need no stamp.
- The same reasoning applies to patches. Only the last patch of a group has a body, and it gets the MD5.
