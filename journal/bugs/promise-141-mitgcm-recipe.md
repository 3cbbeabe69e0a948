# The MITgcm recipe failed with calendar dumps, open boundaries or floats

**Found by** an independent test of MITgcm, run by a model.

**Symptom.** Launches wrote `pickup.ckptA`, which `state` did not match, or tiled pickups beside global ones.

**Cause.** `pChkptFreq={{end_step*dt_s}}` assumed that MITgcm takes that value literally, and the patterns matched one form of names.

**Fix.** The recipe sets no pickup interval, and uses the `ckptA` files that every launch writes at its end, with patterns for both forms.

**Cost.** The names no longer show the pickup's step. The two changes were tried separately with MITgcm in that test; the joint recipe only with a program that imitates its names.

**Test.** `test_documented_mitgcm_job_restarts_from_every_pickup` runs the manual's job and namelist on a script that names its files as MITgcm does.
