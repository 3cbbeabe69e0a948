# Ensembles

A ten-member study needed ten job files, and a perturbed initial state needed a NetCDF file per member.

## Where the members are expanded

| Option | Outcome |
|---|---|
| In the client, into a batch of ordinary jobs | Chosen. Batches already validate every job first, share input arrays and number their request IDs. No wire or disk format changes. |
| In the cluster, as a record that owns runs | Not built. It would allow one `cancel` for all members, at the price of a second replicated record with its own recovery. |

## Where the noise is added

The client adds it and uploads the state as `initial_state`, as a continuation does. The certificate chain therefore
starts from a stored blob, and `verify` needs no generator. The cost is one state per member in the client and in the
upload: 16 MB at 200 x 200 x 50. A seed in the job would avoid that, but would make the generator part of every stored
job's exact solution. That option was not built.

The noise is uniform, from the raw output of `mt19937_64`. The standard library's distributions differ between
implementations and a Gaussian needs `log`, so with either a retry from another host could conflict with its own request ID.

## Wrong guesses

- The first draft clamped the perturbed state to the model's `minimum_value` and `maximum_value`. These are the domain of
  the error bound and not physical limits, and `ocean-heat` derives them from the initial state, so clamping would bias
  the noise. The client now creates the perturbed job's model, and refuses a state outside that model's range.
- The study's test first asserted that more vertical mixing stores more heat above 700 m. At 4 degrees, the third year's
  mean fell from 3.7523e23 to 3.7483e23 J between the smallest and the largest diffusivity.
