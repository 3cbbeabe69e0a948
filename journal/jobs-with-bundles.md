# Jobs that carry their models

## Problem

At 906f353 a job named a model, and each node had its own files for that name. Nodes compared fingerprints of the files that a
model seemed to use. Four series of patches left 26 known-issue tests of wrong-8, wrong-10 and promise-29, and one more form through
`freopen`. A new model also needed a restart of every node, and an edit failed the runs of other analysts.

The rule that replaces this: a problem names the digest of one immutable bundle, and a node solves it only from that bundle.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| What is in `problem_sha256`? | The content digest. | The manifest's digest depends on the version of zstd. Isolation and origin do not change a bit. |
| How does the protocol, which reads no blob, learn a bundle's blobs? | The validating node expands the manifest into the job, and `list_job_blobs` returns them with the inputs. Replication, repair and drains needed no other change. | Recursive pins would put manifest parsing and disk reads into the simulator. A list costs about 40 bytes per blob. |
| How does an operator register a model? | By putting it in a node's `model_directory`. That node bundles it at each submission, and its peers trust it, as they trust it with any result. | An API call: the one token would let every analyst register. A list of digests on each node would have to reach machines that come and go. |
| What if the operator's copies differ? | A name needs equal files on most of up to 15 live nodes that have it. | Without a vote, an outdated node decides the result of the jobs that it validates, which is wrong-8. The vote omits the environment, or one upgrade of libc would block every name. |
| What does a node advertise? | Its runtimes: origin, isolation and scheme. A bundle's model ID starts with its runtime, so offers, faults and placement work as before. | Digests in the roster would change it with each submission. |
| Who unpacks? | The daemon, on two threads, before any task starts. | A worker can be suspended or killed while it holds the cache's lock. |
| How does a client learn what the cluster lacks? | Its node asks all live nodes in one call each, and copies what they have. Under 1 MiB, the client just uploads. | Asking only its own node uploads an environment once per node. |
| Who validates? | The nodes, for a configured cluster. | The client would need a sandbox, and a copy of a registered model. |
| What if the initial state is slow or fails? | Validation waits 30 s and then stores none. `verify` then starts from slice 0's start state. | A refusal would exclude models with a long spin-up, which 906f353 ran. |
| Who checks `model attach`? | A node, by solving the last saved slice. | A check in the client would let an HTTP caller attach anything. |

An attached bundle is left out of both the problem's digest and the definition's hash. A new hash would have erased the record's saved slices.

A started run without a saved slice cannot be attached. Its slice logs may hold results of the old files, and nothing is there to compare
the new ones with. Discarding such logs would need a mark in each of them.

## What went wrong

- **A refused model finished the run.** The worker pool reused an idle worker with the same problem digest. After a refused `model attach`
  and a correct one, slice 3 was solved in the refused model's worker. The key now includes the bundle.
- **Skipping uploads kept damaged inputs.** Each upload used to verify the node's copy. A node with a damaged input now refused the job
  until its scrub found the file. A failed validation therefore verifies the inputs.
- **The founder of a local cluster lacked `allow_job_code`,** because its configuration was written twice. Failover hid that from every
  command, and only the HTTP tests showed it.

## Figures

Twenty local nodes that share one cache, on a host of 32 cores with a load of 20 to 30. Each submission went to another node. One trial each, unless a range is given.

| Operation | Time | Uploaded | 906f353 |
|---|---|---|---|
| First submission of a small Python model, empty caches | 3.3 s | 36 MB | |
| After an edit, 3 trials | 0.69-0.83 s | 1 kB | 0.61-0.64 s, without an edit |
| First submission from a conda environment of 450 MB | 8.1 s | 125 MB | |
| After an edit, 3 trials | 2.04-2.15 s | under 1 kB | |
| 64 perturbed members | 30 s | 1 kB | 41 s |
| `fetch --output`; plain `verify` | 0.06-0.09 s | | |
| A C model with a state of 128 MiB: submission; plain `verify` | 1.7 s; 1.6 s | 1.5 MB | |

The ensemble creates its model three times per member. The first, which checks the range of the perturbed state, runs in sequence.

## Damaged packs at a submission

A node with the unpacked bundle reads no pack while it validates, so damage shows only when the holders copy it. The submission then
failed with "too few record holders", in 10 of 10 concurrent trials. It now names the missing blob, which the client uploads again.
That alone still failed 16 of 36 trials: a holder remembered for 10 s that the submitting node had lacked the blob. A submission's
request now clears that.
