# Salvage that repeated an alarm and erased a pin

**Found by** an independent test of the object API, by a model.

**Symptom.** An alarm whose record was lost fired again, and salvage then applied the first run too, so its message arrived
twice. A salvaged `pin` erased a pin that was confirmed after the loss.

**Cause.** Only a write of a key counted as a change since the loss, and all pins are one value.

**Fix.** The search of the history also notes the alarms and pins that the lost records change (`NewerChanges`). The lost run of an
alarm that has fired again is a repeat, and a newer setting of an alarm wins. Records that would replace newer pins are kept.

**Cost.** For such records, the whole history since the loss is read.

**Test.** `SalvagedAlarmAndPinTest`.
