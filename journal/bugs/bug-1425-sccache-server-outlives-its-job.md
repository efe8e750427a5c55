# Bug 1425: the sccache recipe leaves its credentials to the next job

**Found by** an independent model, on real processes.

**How it showed.** A second job on the same machine runs the recipe, and `sccache --start-server` fails with "Address in use". If the job continues, it compiles through the first job's server.
A job with a read-only key wrote the cache that way, and the version named the first job's key.

**Cause.** The server holds the credentials, listens on one loopback port for all jobs, and is never stopped. Bugs 1415 and 1416 are of the same kind.

**Fix.** The recipe gives each job its own socket, in a directory that only its user can open, and tells it to stop the server.

**Test.** `TestSccacheRecipeLeavesNoServerForTheNextJob`, in `make test-clients`.
