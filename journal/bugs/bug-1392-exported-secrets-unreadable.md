# Bug 1392: after the manual's `secrets export`, no node could start

**Found by** an independent model, which ran the manual's steps as written.

**Cause.** Root wrote a directory of mode 0700, which the service's user cannot read. Commands still worked, so it could first show at a reboot.

**Fix.** The procedure gives the directory the owner of the configuration file.

**Test.** `TestExportedSecretsBelongToTheOwnerOfTheConfiguration` runs the manual's text.
