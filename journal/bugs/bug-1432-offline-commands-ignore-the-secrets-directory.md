# Bug 1432: commands on stopped directories ignore `--secrets-directory`

**Found by** an independent model, on processes of c647f681.

A cluster ran with `TENURE_SECRETS_DIRECTORY`, and without secrets in its file. `backup mark`, `recover` and `restore` then reported a missing `cluster.secret`. The first two do not know the flag, and the third ignores it. With `secrets_directory` in the file, all work.

**Cause.** `restore.OpenHost`, the `plan` commands and `config.PrepareClusterIDChange` load the configuration by its path, and not from a `config.Source`.

**Fix.** These commands take the flag, and load a `config.Source`. The change of `cluster.id` only decodes the file, so it needs no secret.

**Test.** `TestCommandsOnStoppedDirectoriesReadTheSecretsDirectory`.
