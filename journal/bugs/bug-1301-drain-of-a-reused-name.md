# Bug 1301: `tenure drain` called a full storage server drained (fixed)

**Found by** an independent model, on processes of c647f681. Two storage servers had the names of removed backend servers. Each drain returned within 0.2 s, and removing both lost 86 to 120 of 600 objects. With the roles reversed, a dead backend server left the status healthy.

**Cause.** The backend's layout and the map's `DrainedNames` keep a removed server's name for ever. The status applied both records to whichever node had that name.

**Fix.** The layout applies only to backend servers, and `DrainedNames` only to metadata and storage servers, for both of which the controller carries it out. Refusing a reused name lost, because it would stop a cluster that already has one.

The other answers had three mistakes of the same kind:

- `tenure drain` decided by name whether it needs a controller. Without one, it called a storage server drained that had no table and the name of a removed backend server. It now keeps the role from its start.
- A node of another role hid a dead backend server that still had slots. That is now `node_unreachable`.
- `--safe-to-stop` used the configuration's first layout if no backend server reported one, and an old map if the latest could not be read. Both are now risks.

**Cost.** None measured.

**Tests.** `reusednames_test.go` in `internal/node/admin`, `TestBackendServerIsNotSafeToStopWhileTheLayoutIsUnknown` and `TestStorageServerIsNotSafeToStopUnderAStaleMap`.
