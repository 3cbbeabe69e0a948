# promise-9: a gang message was swapped with a reduction

**Found by** an independent test of gangs, run by a model.

**Symptom.** A plug-in that called `send_message`, `reduce_integers` and then `receive_message` failed with `split_changes_result`.

**Cause.** Messages, reductions and halos shared one queue for each pair of members, so the reduction consumed the message.

**Fix.** `send_message` has a stream of its own, with frame kind 7. A member buffers the frames of one stream while it waits for the
other. This also covers a halo exchange between the two calls, and the gangs of `parareal model check`.

**Cost.** One queue operation per received frame (not timed).

**Tests.** `TileGangTest.MessageMayBeReceivedAfterCollectiveOperations` and `test_gang_message_may_be_received_after_reduction`.
