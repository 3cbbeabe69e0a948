# A delivery waits without an error while an earlier run is unavailable

**Found by** a review of the delivery's code, made by a model. It was never released.

**Symptom.** A continuation's delivery stayed `pending`, and no metric counted it, while the record of a run whose failure could disprove its bounds had no majority.

**Cause.** The attempt needs that run's status, and a failed read only scheduled the next attempt.

**Fix.** The failure is reported as the delivery's error, so its state is `retrying`. A delivery with an error now always gets a further attempt, whose success clears it, even without a new slice.

**Cost.** None.

**Test.** `DeliveryServiceTest.ReportsAnErrorWhileAnAncestorIsUnavailable`.
