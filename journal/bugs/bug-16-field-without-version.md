# Bug 16: a rolling upgrade lost objects, because a field was added without a version

**Found by** an independent model, testing the operator's tools.

**How it showed.** One metadata server was upgraded from `7a4c9e0` to `7f9a478`. An old one was killed, and then the new one, before it had flushed the shards that it had taken over.
Between 196 and 566 of 3,000 acknowledged objects then answered 404, second creates won, and the status was healthy.

**Cause.** `4a78766` added `Checkpoint.Inherited` and `OwnerReport.Unflushed`. The rule in `docs/formats.md` allowed a new field without a new version, since readers skip unknown fields.
These two must not be skipped: an old successor replayed only the second of two logs, and an old controller could delete the first.

**Fix.** The protocol and the data directory format are now 4, so a mixed cluster refuses itself, and older binaries refuse the directories.
The rule now demands a new version for every change, an added field included. Deciding for each field whether it is safe to skip is what failed.
The two commits themselves cannot be changed. They remain incompatible with each other, and the changelog says to stop the whole cluster.

**Test.** `TestSchemaChangesOnlyWithItsVersions` in `test/formats` records a digest of the generated codecs for the current pair of versions.
It fails if a struct's encoding changes and the versions do not. It does not cover the few codecs that are written by hand. `TestOtherProtocolVersionIsRejected` covers the handshake.

**Cost.** The upgrade needs one full stop.
