# promise-20: the order of an ensemble's product was misdescribed

**Found by.** An independent test of the clients, run by a model.

**Symptom.** With the keys `alpha` and `Re`, members 1 and 2 had each other's documented values.

**Cause.** Keys are sorted by their bytes, and the manual said "alphabetical".

**Fix.** The manual states the order of bytes. Another order would give stored request IDs to other members.

**Cost.** None.

**Test.** None: no code changed.
