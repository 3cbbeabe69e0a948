# promise-35: idle nodes kept `active_records` above 0

**Found by** an independent test of recorded histories, run by a model.

| Cause | Fix | Test |
|---|---|---|
| A first holder with a fast clock retried the expiry continuously. | After a refusal it waits for the majority's extrapolated time, or for 600 intervals. | `test_fast_clock_of_first_holder_keeps_no_record_active` |
| A step of the first holder's clock was added to a dead holder's estimate. | It is added only for live holders. | `test_clock_step_keeps_no_record_active_while_a_node_is_down` |
| The replica of an undecided creation got ticks forever. This was shown only in the simulator. | Once it has caught up, it waits for a message or a change of the membership. | `AbandonedCreationGetsNoTicksAndCanBeRepeated` |

**Cost.** After a majority of slow clocks is corrected, an expiry can be 10 minutes late (`RunsExpireAfterAMajorityOfSlowClocksIsCorrected`).
