# The whiteboard dropped the rest of a stroke whose first writes were held

- **Found by** an independent test of the whiteboard, by a model.
- **Symptom.** The page connected during a stroke, and held its writes behind an expired one. The later points were neither sent nor held.
- **Cause.** `extendStroke` took a shape that was neither pending nor in the mirror for an erased one.
- **Fix.** After a hold of one of its writes, or a divergence, the stroke continues as a new shape from its last sent point.
- **Cost.** Such a stroke is two shapes, which are erased separately.
- **Test.** `unsent-edits.test.ts`, "continues a stroke whose first writes are held while it is drawn".
