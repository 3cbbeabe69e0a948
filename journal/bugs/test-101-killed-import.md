# test-101: the test of a killed import was changed three times

**Found by** a reading of the history, by a model. Each race of `test_killed_import_resumes` was then forced on real nodes.

| Version | Race | Forced by | Result |
|---|---|---|---|
| The first | It killed the import at four stored parts, and expected two of 4 MiB among them. Eight transfers run at once, and small ones can end first. | A proxy that blocks every large part | The test was wrong. The repeated import uploads none of the stored parts. |
| 974994b6 | It awaited a `size_bytes` of 8 MiB. As documented, that is 0 until the data set is complete, so the kill came too late. | A kill before the last change, and one after the import's end | The test was wrong. The data set is `incomplete` or `complete`, and the repetition uploads nothing. |
| 83885b3e | It killed one of three nodes just after all had restarted. | A restart of only two nodes | **The product is at fault:** [hang-15](hang-15-dead-holders-dropped.md) also stops imports. |

In the third case, `input list` and `input import` exit with 3 and name the absent node. Once it returns, the import uploads nothing, so no part was lost.
The wait of 27e2b9a7 keeps that open bug out of a test of something else.

**Tests.** `test_repeated_import_uploads_no_stored_part`, which also solves from the data set and compares with the serial result.
`test_restart_of_two_of_three_nodes_keeps_imports_available` is an expected failure of hang-15.
