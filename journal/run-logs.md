# How does a model's output reach its analyst?

**Problem.** Output went to the log of whichever node ran the task, without run or slice. Analysts cannot read those logs, and a compute node takes its log with it.

| Option | Why not |
|---|---|
| Keep it on the solving node, and ask all nodes | 1,000 calls per read, and nothing from a machine that has left. |
| An output blob of the task | A task's outputs must be a pure function of the job, and logs have times and process IDs. A failed or running task has no output. |
| Rows in the run's record | A holder loads its metadata into memory and fsyncs each write. 100,000 runs would not fit. |
| **A second SQLite file on the record's holders** | Chosen. It needs no agreement, because a log is a set of chunks that only grows or loses old bytes. |

Only the last was built. SQLite gives the deduplication, the cursor and the eviction as three indexes.

**The bound.** A ring per run would keep only the last slices of a talkative model. Evicting from the largest slice keeps the end of every slice, and all of a quiet one.

**Two wrong guesses,** both found by a model that prints 600 KB in each of 64 slices within 4 s:

- We took the daemon's messages for a task's boundaries. But a sequential run is solved by a gang's member, which starts its next task without waiting.
  By the time the daemon read "task ended", the pipe had lines of the next slice. The member now writes a marker into the pipe itself.
- The sender's queue dropped its oldest chunks, so about half of the slices had no output at all. It now drops the middle of streams first, and all 64 keep their last line.

**Cost.** A model that prints nothing causes no message and no file. Reading that 8 MB log from three holders took 0.2 s on a busy host.
