# Joining a fleet, and sizing it

A rented machine has an image, a secret and one address. An autoscaler needs one number.

## Where `--join` gets its settings

A node must have the cluster's ID and its heartbeat interval. With a longer interval than its peers, it would be suspected again and again.

| Option | Outcome |
|---|---|
| Read them from the credentials directory | Rejected. `init`, a host's directory and `cluster up` keep them in three different files, and an image would go stale at `cluster recover`. |
| Options | Kept as an override. A forgotten one gives a node that flaps. |
| Ask the member, on a new transport channel | Chosen. The shared key already proves membership. A wrong key or address becomes an error at the start, and the connection shows which interface reaches the cluster. |

A node that joins over loopback would advertise an address that other hosts cannot reach, so it takes the member's host instead.

A killed node cannot remove its cache. The next node removes each directory whose lock file is unlocked. That file gets its name only once it
is locked, so a node that is starting is never taken for a dead one.

Slurm sends `--signal` to every process of a task. With SIGTERM the workers would die before the handover, so the script asks for SIGURG and
forwards it to the daemon alone. `scancel` still ends the workers at once. The script was tested only with a mock of `srun`.

## Demand

The ledger's published requests were the obvious source, but leaders publish them, and a cluster without slots has no leader. Demand is therefore
the forecast's share of unlimited slots, which needs only the jobs and their progress. That count includes gangs at 20% efficiency, which
few will pay for, so `--deadline` gives the fewest slots that suffice.

The first version gave no count for a deadline until every run was sampled. With 250 new runs and no slots, it therefore answered with all 185,220
usable slots. An untimed run now counts as an average one. The request took 2.3 s at first, and then 0.1 s.

Open: 3 s after a burst, a real night's forecast was 4.8 times its makespan. The cause was not isolated. A count for a deadline would be too high at such a moment.

## Not built

`cluster up` starts no compute nodes. Its manifest, restarts and recovery all assume permanent ones, and `--join` does the job in one line.
