# Administrative changes

## The problem

`tenure key update` and `tenure rule set` read the map, changed a key or a list, and sent all of it back. Against the first
release, 8 simultaneous `rule set` commands left 2 rules, 4 of 8 simultaneous creations of one key each printed a secret,
and a deleted key returned when an update raced its deletion.

## Options

| Option | Why not |
|---|---|
| Send the map version with the change, and retry on a conflict | The cluster time advances the version every 2 s, so it needs a version for each key and bucket, and a retry loop in every command. |
| **Send only what the command sets, and let the controller merge it** | Chosen. The controller already decides changes one at a time, so nothing can conflict. |

With the merge at the controller, the limit of 4 MiB can compare the new size with the old one. It used to add the change to a
total that already held what the change replaced, so a full cluster could not shrink.

A change's fingerprint is a hash of its encoding, and stored outcomes hold it. A test pins the first release's values, since any
new field that is not omitted when empty would turn a retry across the upgrade into a mismatch.

## Secrets

A generated secret is derived from the cluster secret and a salt, so the map holds none. An imported one cannot be derived.
Storing it in clear would put it into every map, snapshot and backend disk, so it is encrypted under a key that is derived in the same way.

A key holds two secrets. A second rotation during an overlap would silently revoke the secret that clients still use, which is what two
operators who rotate at once would cause. It is refused, unless its overlap is 0, which says that revocation is the purpose.

## The writer of a version

The first design stored a 32-bit hash of the key's ID with each version, and kept a table of all IDs in the map. That needs a limit on deleted
keys, a refusal for collisions, and a way to register the key of the configuration file. It was written and dropped before it was
committed: numbering the IDs within each shard's index needs none of those.

## A 503 while reading the map

Once, ListBuckets failed with "referenced backend key is absent" while buckets were being created. The suspect was the collection
of old maps, and a reader that it overtakes can indeed fail. But that needs 256 new versions during one read. A likelier cause needs none: a put
that has reached one replica is visible to a list of that replica, and absent for a get of the other two. The one retry could meet the next put in
the same state. Both are reproduced with an intercepted store, and neither on real processes. Such a map is not published yet, so the reader now takes the
next older one, after checking that the absence cannot be a collection. Snapshots and proposals had the same race.
