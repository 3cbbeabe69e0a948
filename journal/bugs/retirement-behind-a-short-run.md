# A test assumed that a short run had spread a retirement

`test_last_log_line_of_a_retired_data_directory_names_the_cause` failed in a full CI run, and in 11 of about 100 repetitions on a saturated host. The node
with the old data directory caught up and ran on, instead of stopping.

The test ran a tiny job so that its rumor would carry the retirement, and killed the node 0.3 s after its start. By reading, rumors wait for the node's first fsync,
and a run does not need them, so the peers had probably not heard of the retirement. That was not traced. The test now also drains and resumes the node, which gives its
entry to a majority. It passed 120 of 120 repetitions under the same load. Its assertions are unchanged.

## The product was right

An independent test, run by a model, later repeated it: the old directory ran on in 2 of 6 trials, those in which the new disk was killed after 20 ms, and never after 100 ms.
A peer names a holder by its disk ID, which it has from the same roster entry that retires the old disk. While no peer has that entry, no record or copy can count on the new disk, so
the old one's return is an ordinary restart.
