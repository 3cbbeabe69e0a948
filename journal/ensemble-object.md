# An ensemble as one object

## Problem

In the user trial, members were unrelated runs. They could not be listed or cancelled together, and their files had no member coordinate or settings.

## Its identity

| Option | Verdict |
|---|---|
| The members' name pattern | `study-*` also matches an earlier study, and records no settings. |
| A record of its own that lists the members | A second register must agree with submissions, retries and deletions, and has its own holders to lose. |
| **A label in each member's job** | The ensemble is a view of the list's index. It cannot disagree with its runs. |

The ID is a hash of the first member's request ID, so a repeated submission with more members extends the same ensemble. The label is no part of the job's identity.
Since a client chooses it, runs are grouped by owner too. A name that two ensembles have is refused, because `delete` must not guess.

## One file

The client fetches each member with the ordinary code, checks included, and then joins the files record by record. Teaching the result writer a member axis would avoid the
second copy, but it must know before the first member which grid variables differ (a varied `seed` changes the mask) and the union of the time axes. Joining in Python would have
left the command line without the file. Zarr output is not built: its writer has one record axis and no text variables.

200 members of 37 x 29 x 9 cells with 10 means each (155 MB), on 5 local nodes of a 32-core host with a load average of 45 to 80:

| Fetch | Three runs |
|---|---|
| One member at a time | 9.5, 9.2, 9.5 s |
| Eight at a time, with the NetCDF library under its lock | 6.7, 6.6, 6.3 s |

Both files are equal byte for byte. The rest is HDF5's metadata for 200 files, under that lock, and their fsyncs.

On that cluster, `update` of all members took 0.8 s, `cancel` 0.4 s, `list --ensembles` 0.05 s, and `hold` 4.2 s while they ran (one run each).
