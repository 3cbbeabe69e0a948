# A range of records hides a mean over years

**Found by** the final independent check, run by a model.

**Symptom.** `ncra -d time,0,9` of ten Januaries started the job in July. Without `-d`, it was refused. 0.5.0 accepts both.

**Cause.** The fix of input-1214 took any selection of times as evidence that no stamp had moved.

**Fix.** Only the selection of one record is.

**Cost.** The mean of a range needs `start_date` unless its stamp lies in the middle of a month, or on its first or last day. So does one record that was selected in another way than by its index (input-1282).

**Test.** A case of `test_mean_of_januaries_in_another_month_needs_start_date`.
