# Two valid jobs of 0.5.0 were refused

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** A model with 30-day means from 1 April could not be continued by one slice. A text file failed the `type` of a later, wider rule.

**Cause.** A `step_multiple` of 30 days was taken for a calendar month. Every matching rule's `type` applied.

**Fix.** The restarts of wrong-252 tell a constant period from a month. A file has the first `type` of its rules, and a text file only that of its first rule.

**Rejected.** Only the first rule's `type`, as in 0.5.0: a binary file that an earlier rule renames would not be scanned for NaN.

**Cost.** See wrong-252.

**Test.** `test_continuation_inside_a_month_is_refused_only_with_monthly_means`, `test_type_of_a_later_rule_applies_only_to_a_binary_file_without_one`.
