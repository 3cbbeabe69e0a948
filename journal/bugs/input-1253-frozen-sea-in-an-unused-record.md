# A sea that freezes in an unused record stops the job

**Found by** the final independent check, run by a model.

**Symptom.** A lagoon of 3 by 3 cells, at 0 °C in the last 10 of 90 records, stopped a run that used the first 7. 0.5.0 read it correctly.

**Open,** as a form of [wrong-1281](wrong-1281-frozen-sea-has-no-right-key.md), which has the cause and the test. Here, `missing_value = []` gives the earlier bits.
