# Records were still being repaired at the end of a trial with 100,800 runs

**Not reproduced.** After a disk's replacement, over 1,000 records per node were still being retried when that trial was stopped.

**Attempts.** On processes, a replaced disk with 5,000 runs was repaired in 30 s, and one with 16,327 runs in 70 s, at a steady rate. No record was retried afterwards. In the simulator, five nodes with 3,000 runs restarted together, one with
an empty disk, and another was removed within 16 simulated seconds. The limit of 16 retries per second alone gives 1,500 records 94 s, so the trial may only have ended too early.
