# Bug 33: the npm snippets published and installed the wrong thing

**Found by** two independent models, following the manual with real clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A refused tarball left a version that nobody could install, with exit status 0 | The snippet went on after a failure. The tests ran it with `sh -e`, which hid that | `scripts/publish_npm.py` stops at any failure | `TestFailedNpmPublishChangesNothing` |
| npm installed an old version as the latest | Without `Cache-Control`, npm reuses an index for a tenth of its age | Each publish writes the index with `no-cache`. It uses a conditional PUT, since a patch cannot add the header to an existing index | `TestNpmInstallsANewVersionAtOnce` |
| Prereleases and backports became `latest` | The patch always set that tag | It moves only to a higher release, in the same conditional write | `TestNpmLatestIsTheHighestRelease`, `TestNpmWithRacesAndEviction` |
| Private packages were published | Nothing read `private` | They are refused | `TestFailedNpmPublishChangesNothing` |
| A script's output broke the publish, and `prepublishOnly` never ran | The tarball's name came from standard output | The tarball is the only file of a new directory, and the script runs | `TestNpmLatestIsTheHighestRelease` |

**The same mistake elsewhere.** Other snippets ran on after a failed command, such as pip's, which linked a wheel that was not uploaded. They now join their commands with `&&`.
The tests run every shell snippet without `-e`, and `TestShellSnippetsStopAtAFailure` fails each command of each in turn.

**Cost.** A publisher needs Python with boto3, and racing publishers of one package retry.
