# The last slice's log has its output twice

**Found by** an independent review of the last fixes, run by a model. It is a regression of wrong-143's fix, which stays because that was a wrong answer.

**Cause.** The last slice is launched twice, and every launch of a slice's own steps prints its output.

**Fix.** A slice after the first prints only its first launch. An error still quotes the launch that has failed.

**Test.** `test_output_of_a_later_slice_is_printed_once`.
