# A root node's sandboxed model changes the machine's devices

**Found by** an independent test of plug-in models, run by a model.

**Symptom.** The model changed the mode of a canary device outside its sandbox. Its mount table also showed a writable `/proc/sys`.

**Cause.** The sandbox's user maps to the node's. Root owns the devices that bubblewrap binds, and an owner needs no capability.

**Fix.** As root, bubblewrap is started through `parareal-host confine`, which mounts those devices read-only in a mount namespace of its own, reopens the inherited descriptors of
`/dev/null` there, and adds a seccomp filter against `mount` and `fsopen`. `/proc` is read-only.

**Rejected.** bubblewrap's `--remount-ro`, which also sets `nodev`. Doing it inside the sandbox, where the host runs on the bundle's libc and so after the model's code. An unprivileged
user, which is stronger, but cannot reach root's cache and needs every staged file's owner changed. Refusing root, as which rented machines' boot scripts start nodes.

**Cost.** One more `exec` per sandbox as root.

**Test.** `tests/models/test_root_sandbox.py`, with a canary device in its own mount namespace.

**Files that only root may read.** The model could read `/proc/vmallocinfo`, `/proc/kpageflags` and the like. As root, each entry of `/proc` without read permission for others is now covered by `/dev/null` or an empty
directory, which costs about 20 more mounts per sandbox. `test_model_sees_no_file_that_only_root_may_read` lists the modes.
