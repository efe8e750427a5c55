# A schema for each type, in place of one digest

## Problem

One SHA-256 over all generated codecs had to be entered beside the version numbers. Any two changes of any two messages conflicted in that line, which 21 commits had edited,
and each raised the protocol version. The digest also could not tell an added field from a change that makes stored bytes unreadable.

## Options

| Option | Result |
|---|---|
| A golden file for each type, regenerated by each change | Not built. It conflicts less, but approves whatever is regenerated |
| Reflection over a list of messages | Not built. It sees neither unexported types nor the directives that make a struct an array |
| Parsing the source with msgp's own parser, and comparing it with a record of each release | Chosen. A change touches no shared file unless it needs a migration |

Types are compared by their encoding, so renaming a type, or a field of an array, is free. A field that moves within an array, changes its type or disappears is a change.
A stored type may only gain fields, unless `migratedLocations` names the test that opens the earlier bytes. The conversion of `Volume` to lists of replicas was the first such case.

## What it does not see

- Handwritten encodings, such as records, frames and `Object`'s encoder. The fixtures cover those.
- A change of a constant that is an array's length, since the record holds the constant's name.
- A new type that is stored by itself and missing from `storedTypes`.
- A decoder that is given a used value. msgp leaves missing fields unchanged, which the manual had denied.
