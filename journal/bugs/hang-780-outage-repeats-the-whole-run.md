# A short outage repeated the whole run

**Found by** an independent review of the comparison of every restart, run by a model. It is a regression of wrong-46's fix, and was never released.

**Symptom.** A licence server refused two launches at slice 28 of 30, and the next task launched slices 0 to 27 again.

**Cause.** A failed comparison is left to the next task, so that the slice before a blow-up is still reported. That task has no earlier state but the run's start.

**Fix.** There are three attempts, and between them the slice's own launch is repeated. If that fails too, the cause is an outage: the task fails, and is repeated like any other.

**Cost.** Before a slice that always fails, two more launches of its predecessor, which appear in that one's log.

**Still open** if only the later steps fail three times, and then succeed, as in a `retry` after their missing forcing was supplied. The result is right, after up to a quarter more work.

**Why no fix is left within the stored formats.** The restart at the start of slice N is compared by one launch from the start of slice N - 1. While the later steps fail, no task can make that launch. Afterwards, these are the options:

| Option | Consequence |
|---|---|
| Give slice N's task that earlier state | The accepted message, which slice logs and checkpoints store, must have a second state; `CertifiedSlice` fails a run whose message has another count than one. Thinning may have released that state, so it would have to keep it. |
| Do not report slice N - 1 until the comparison passes | Each blow-up loses the right slice before it, which 0.5.0 saved (`test_slice_before_a_failing_one_is_kept`). |
| Let a `retry` reuse one slice fewer | It needs the same released state, and does not help a failure that passes within one run. |
| Skip the comparison | An inexact restart there gives a wrong answer. |
| Repeat the earlier slices | Today's behaviour: the result is right. |

**Test.** `test_outage_during_a_comparison_repeats_no_earlier_slice`, and the expected failure in `tests/known_issues/test_restart_check_costs.py`.
