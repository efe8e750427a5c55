# Bug 502: `--safe-to-stop` checked only the last of several names

**How it showed.** With three storage servers, `tenure status --safe-to-stop storage-1 --safe-to-stop storage-2` exited with 0. Stopping both fails reads and writes.

**Cause.** pflag keeps the last value of a repeated flag. Every flag of every command that is not a list dropped its earlier values in this way.

**Fix.** The flag is a list, and the nodes, hosts and zones that it names form one set, which the existing advice for a host judges.
Before any command runs, one pass over the arguments refuses a flag that is not a list and has two different values. It covers commands that are added later.

**Options.** Wrapping each `pflag.Value` changes the help, since pflag recognizes zero defaults by the value's type.
Refusing in `tenure bench` too would break the scripts, which put their defaults before the user's flags. It reports each override instead.

**Tests.** `TestSafeToStopJudgesAllNamesTogether` failed on real processes before the fix. `TestNoCommandDropsARepeatedFlag` repeats every flag of every command.
