# The simulator does not check for repeated work after any network fault

**Found by** a reading of the tests, by a model.

**Symptom.** One broken link, or one replayed message of any kind, turned the check off for all nodes and runs for 60 intervals.

**Fix.** A faulty link exempts only the tasks of its two ends, and makes their copies count as unreachable. A replayed message exempts only its own run.

**Result.** The fixed seeds and the seeds 2,000 to 3,999 pass, so the wider exemption hid no bug in those. They did not show promise-72 either.

**Open.** Random loss or stalls affect every link, and so still exempt all nodes. A replayed request legitimately starts a task, since its receiver cannot tell its age.
