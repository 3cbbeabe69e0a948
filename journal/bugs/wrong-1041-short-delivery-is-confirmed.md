# A delivery that lacks saved slices is confirmed until it is reopened

**Found by** an independent test of upgrades, run by a model.

**Symptom.** Under 0.5.0, cancelled runs had gained slices after their delivery. Right after the upgrade, `wait --delivered` succeeded for 8 of 10, although their stores lacked slices or `.zmetadata`.
Their deliveries were reopened and completed within 45 s.

**Cause.** The status copied the register's confirmation, which only a later decision of the acting holder removes.

**Fix.** The status applies that decision's condition, `has_short_delivery`, itself.

**Test.** `RunStatusTest.DeliveryThatLacksASavedSliceIsNotConfirmed`.
