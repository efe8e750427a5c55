# Bug 356: step 4 of the restore failed on new machines, and on hosts without data

**Found by** an independent model, testing the operator's tools.

**How it showed.** If the user `tenure` had another ID on the new machine, no node could read the configuration file, in 3 of 3 runs. On a host with only gateways or metadata servers, the step exited with 1.

**Cause.** `cp -p` keeps the numeric owner, whereas `tar` maps owners by name. And `sync` got a pattern that matched nothing.

**Fix.** The step uses `install -o tenure`, as the deployment does, and `find`.

**Test.** `TestRestoreOfTheFilesOnANewMachine` failed in both ways. The script that showed the bug now starts all nodes, and reads every key.
