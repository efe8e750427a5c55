# Bug 175: a power loss just after a restore destroyed the cluster

**Found by** an independent model, testing the operator's tools.

**How it showed.** The manual's restore ended healthy, and clients got 200. Power failed 8 s later. Every backend server then exited on a corrupt `identity.json`, and 100 restored and 100 new objects got 503.

**Cause.** `tar` and `cp` sync nothing, and a starting node synced only its directory's entries. Its later writes were durable, but not the files on which they built.

**Fix.** A node syncs the file system of a directory that is a copy, before it uses it. It recognizes one by the inode and change time of the lock file, which it has noted in the file `synced`. The manual's restore also syncs, for the configuration file.
A sync at every start was rejected: on a shared file system, each restart would wait for all other writers.

**Test.** `TestOpenSyncsACopiedDirectory`. The finder's script, with the old manual, reads 200 of 200 objects.

**Cost.** One small file, and one `syncfs` at the first start after a copy or an upgrade.

**Limit.** Files that are copied into a directory beside its original `lock` and `synced` are not noticed.
