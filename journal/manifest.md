# One manifest type

## Problem

A blob holds at most 128 MiB, and a run's record lists each of its blobs. Four planned features exceed that: model bundles
(14,431 files in one conda environment), inputs by time (4,167 parts for 67 GB), states of 1 GiB, and restart directories of 4 GiB.
With a list format for each, pinning, fetching, repair and validation would be written four times.

## Options

| Question | Choice | Rejected |
|---|---|---|
| Encoding | Fixed-width integers and sized strings, so a value has one encoding and the parser checks each count before it allocates. | Protobuf, like the other formats. It does not promise canonical bytes, and it parses before any limit applies: an empty entry takes 2 bytes on the wire and over 100 in memory, so a 64 MiB upload could take gigabytes (calculated). Tar has several encodings of one tree, and no chunk digests. |
| Shape | One sorted list, with an optional base manifest. | A blob per directory, as in git: over 1,000 small blobs per environment, each to be fsynced on two nodes. One list without a base would send the environment's 2 MB of entries after each edit of a model. |
| Chunks | 16 MiB at fixed offsets. Element-wise arithmetic on states can then stream chunk by chunk, whatever the gang. | Content-defined chunks. Arrays change in every element or not at all, and nothing is inserted into them. |
| Small files | Optional packs, in a storage section that the content digest omits. | Packs in the identity: an upgrade of zstd would make an unchanged model another problem. |
| Shapes, extrema, a second digest without time stamps | Attributes of an entry or of the manifest. | Typed fields, which would change the format for each user. |
| Links | `..` only at the start of a target, and at most the link's depth. | Lexical normalization. With `d/up -> ..`, the target `up/..` of `d/l` normalizes to `d` but resolves to the root's parent. |

## Checks

`manifest_test` replaces each byte of an encoding by eight values and truncates it there: each result is refused or encodes to the
same bytes. It resolves 1,000 link targets on a real file system. Its two pinned digests came from a separate encoder in Python.
A million inputs of `manifest_fuzzer` found nothing.
