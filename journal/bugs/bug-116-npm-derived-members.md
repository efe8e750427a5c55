# Bug 116: published npm packages lost their shrinkwrap and their commands

**Found by** an independent model, testing the fix of [bug 33](bug-33-npm-snippets.md).

**How it showed.** A package with `npm-shrinkwrap.json` installed a newer dependency than it pinned, and one with `directories.bin` installed no command. Every command exited with 0.

**Cause.** `publish_npm.py` put the raw `package.json` in the index. npm reads a shrinkwrap only if the entry has `_hasShrinkwrap`, which a registry derives from the tarball, and `npm publish` expands `directories.bin`.

**Fix.** The script derives both from the tarball's files.

**Test.** `TestNpmInstallsShrinkwrappedVersionsAndCommands`, which failed before the fix. The script passes with real npm.

**Cost.** None.
