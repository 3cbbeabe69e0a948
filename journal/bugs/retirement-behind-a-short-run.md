# A test assumed that a short run had spread a retirement

`test_last_log_line_of_a_retired_data_directory_names_the_cause` failed in a full CI run, and in 11 of about 100 repetitions on a saturated host. The node
with the old data directory caught up and ran on, instead of stopping.

The test ran a tiny job so that its rumor would carry the retirement, and killed the node 0.3 s after its start. By reading, rumors wait for the node's first fsync,
and a run does not need them, so the peers had probably not heard of the retirement. That was not traced. The test now also drains and resumes the node, which gives its
entry to a majority. It passed 120 of 120 repetitions under the same load. Its assertions are unchanged.
