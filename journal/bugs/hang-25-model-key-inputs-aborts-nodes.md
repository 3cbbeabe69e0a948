# A model key named `inputs` aborted the nodes

**Found by** an independent test of the clients, run by a model. One `fetch` of such a run ended two of three nodes, and a
queued continuation did so again after each restart.

**Cause.** The key's default is stored as a parameter. `format_job` wrote it as a string, and then indexed that string as the
table of input arrays, which threw an exception.

**Fix.** `format_job` omits that parameter, which no job can set, so a continuation gets the default again. Clients take the
model's keys from the stored problem, so runs that are already stored become readable.

**Rejected.** Refusing the key would break models that work with `serial`, and would not help stored runs.

**Cost.** None.

**Test.** `tests/models/test_model_defaults.py`.
