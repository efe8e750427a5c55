# Bug 178: a published wheel could get other bytes under another spelling

**Found by** a model, reading `publish_wheel.py`. A test on a real cluster confirmed it.

**How it showed.** With `My.Demo-1.0-py3-none-any.whl` published, the script accepted other bytes as `my_demo-1.0-py3-none-any.whl`. Both are the same wheel of one project, and share a page.

**Cause.** The script normalized the project's name in the prefix, but not in the file's name, on which its create-if-absent depends.

**Fix.** A new wheel is stored under its normalized name, so racing publishers have one winner. A wheel that is already listed under another spelling keeps that key.

**Test.** `TestPublishedWheelIsNotReplacedUnderAnotherSpelling`, which failed before.

**Cost.** One more listing for each publication. The stored name may differ from that of the local file.
