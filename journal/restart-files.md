# Restart files, and continuing any saved slice

## The problem

- A raw state's clock and bound were in an extended attribute, which `cp` drops. The copy was then continued with a shifted
  clock ([wrong-3](bugs/wrong-3-state-file-shifts-clock.md)), or with a typed bound in the wrong norm
  ([wrong-5](bugs/wrong-5-inherited-error-becomes-zero.md)). Both reports end with "no fix exists" for a file of bare values.
- `continue_from` took only complete runs. An upgrade that failed a run left its saved slices readable, but not continuable
  ([loss-22](bugs/loss-22-unverified-metadata.md)).

## The rule

Only a run or a restart file is continued. Everything else starts a new chain, and after step 0 must say so with `new_chain = true`.
No job file gives a bound.

| Question | Options | Choice |
|---|---|---|
| A raw file after step 0 | Silently start a new chain; refuse | Refuse without the key. An unchanged job file would otherwise report a smaller bound than before, which is wrong-5 again. |
| The file's layout | A result file with one record; one unmasked array | The array. A result replaces masked values, so it is not exact, and its labels need the model. Writing this file runs no model. |
| Edits | Trust the attributes; an opaque copy of them; a digest | A digest of the readable attributes. An opaque copy could disagree with what the user sees. |
| `[model]` keys | Repeat them, as for raw files; inherit | Inherit, with the code for runs. An omitted diffusivity changes neither grid nor clock, so nothing would have refused it. |
| Inputs | Embed; repeat | Repeat, and refuse an omitted one. Forcing can be thousands of times larger than the state. |
| `slice = "last"` of an active run | The latest slice; refuse | Refuse. The job would have other bits at each submission. |
| A run that failed by disproving its own bound | Continue like any other; refuse | Refuse, except as a new chain. Otherwise a complete run would inherit the disproved bound. |
| HTTP | Download and upload the state; `predecessor_slice` | Both work. The key is twice as fast as the command below, which also creates the model locally. |

HTTP keeps `inherited_error_bound`, because the client sends a restart file's bound with it.

## What else had to change

- The node gave any state of a predecessor the bound of its *last* saved slice. For an active run that depends on the time of submission. It now
  takes the slice's own.
- `fetch --chain` assumed whole predecessors. A run's part now ends where the next run starts, and a period that is cut there is
  joined from its per-slice sums. No stored format changed.
- promise-42: once the predecessor was deleted, a given bound could not be told from a raised one. The job now stores the predecessor's bound.
- A job is resolved in one pass, in `job_resolver.cpp`. The planned order, to inherit before reading inputs, does not work: inheritance refuses a changed
  grid or floor by comparing the digests of converted inputs. Only the model's name, the grid and the open edges come first.

## Runs that stored too little

A plug-in's run from before format 4 has no clock or coordinates (wrong-4, wrong-7), and no floating-point mode (wrong-16).
Comparing the client's model with a node's missed an edit on both, and is deleted. The digest of the model's files could have verified some
runs of 8fb0f03, but it would have kept the file search that bundles replace. Reproducing a slice verifies no label.
So labelling or continuing such a run is refused, unless the user declares it `unverified`.
Refusing altogether would have made its stored means unreadable.

Periods that count from the year 0 (wrong-15) have correct `time_bounds`, so they stay fetchable, but no new run extends them.
wrong-12 was two refusals, which are now stated limits. wrong-19 is an assumption of guarantee 1: a solver can agree with a correct one at every probed state.

## Times

Measured on 4 local nodes of a shared 32-core host with a load of about 20; the range of three repeats, in seconds.

| Grid, state | `fetch --restart` | `submit` from that file | `submit` from a slice | HTTP `predecessor_slice` |
|---|---|---|---|---|
| 37 x 23 x 5, 34 KB | 0.04 to 0.05 | 0.06 to 0.07 | 0.06 to 0.07 | 0.03 to 0.04 |
| 200 x 200 x 50, 16 MB | 0.19 to 0.22 | 0.65 to 0.77 | 0.68 to 0.92 | 0.27 to 0.41 |
| 512 x 512 x 63, 132 MB | 0.80 to 1.34 | 4.7 to 5.5 | 4.5 to 4.9 | 2.0 to 2.5 |

The file is 14 KB larger than its state. `fetch --restart` downloads one state, and holds two in memory: 283 MB for the largest.
