# Bug 178: a published wheel could get other bytes under another spelling

**Found by** a model, reading `publish_wheel.py`. A test on a real cluster confirmed it.

**How it showed.** With `My.Demo-1.0-py3-none-any.whl` published, the script accepted other bytes as `my_demo-1.0-py3-none-any.whl`. pip takes both for the same wheel. An independent model, testing the clients, added the versions `1.0` and `1.0.0`.

**Cause.** The script normalized the project's name in the prefix, but not in the file's name, on which its create-if-absent depends.

**Fix.** A create-if-absent of `names/NORMALIZED_NAME` beside the wheels reserves the first spelling, so racing publishers write one key. A wheel that is already listed under another spelling keeps that key.

**Test.** `TestPublishedWheelIsNotReplacedUnderAnotherSpelling`, which failed before.

**Cost.** Three more requests and one small object for each wheel. Spellings that no build tool writes, such as `1.0alpha1` for `1.0a1`, are not recognized.
