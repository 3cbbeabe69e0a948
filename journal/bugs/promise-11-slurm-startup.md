# promise-11: one lost host cancels a Slurm night

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `night.sbatch` ran no job if one host failed at the start. `cluster init --listen-on-host` with host names wrote
configurations that `parareald` refused.

**Cause.** The script waited for all nodes. `api_listen_address` must be numeric, and got the name.

**Fix.** After 60 s the script starts with a majority of the hosts. Its own host is the only seed, since a founder
[needs all seeds](loss-18-second-founding.md). `cluster init` resolves the name, or fails with it.

**Cost.** A lost host delays the night by 60 s.

**Tests.** `test_slurm_night_runs_without_one_host` and `test_listen_on_host_accepts_host_name` in `tests/cluster/test_host_startup.py`.
