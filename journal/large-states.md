# Large states

**Question.** How do arrays of 1 GiB and restart directories of 4 GiB get the guarantees of a saved slice, in bounded memory?

## One blob, not a tree

The first plan made a large state a manifest over chunks of 16 MiB. We kept one blob, and stream it.

| | Tree of chunk blobs | One streamed blob |
|---|---|---|
| Protocol | Pins, durability, fetches, repair, drains, thinning and recovery all recurse, and the protocol reads no blob, so each message would list 256 chunks | Unchanged |
| "Saved" | Holds only if all chunks stay on the same two nodes | As before |
| `sha256` of the whole file | A second digest, hashed in addition | The blob's name |
| Resumption | By chunk, also after the receiver restarts | By offset, while the receiver lives |
| Damage | One chunk is fetched again | The whole state is |
| Hashing | Parallel, but the whole-file digest is serial anyway | Serial |

The store and the transport already worked in chunks of 256 KiB, so the limit of 128 MiB protected only timeouts, shared threads and the few
places that read a whole blob. Unchanged files of a restart directory would be shared by a tree; restarts have few.
