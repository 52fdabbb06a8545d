# The takeover count never expired for an epoch ahead of the clock

- **Found by** reading, in an independent test of the operator's tools, by a model. A simulation reproduced it.
- **Symptom.** An object whose epoch was far ahead of the clock, as after an import from a cluster with a wrong clock, started on probation
  at every activation after its second takeover. That cost an extra commit for each batch; no answer was wrong.
- **Cause.** The stored time of a takeover is at least the epoch that it ended, so the window of five minutes never passed.
- **Fix.** If that time is over five minutes ahead, a release or a move sets the count to 1. Salvage needs a count above 0.
- **Cost.** One further takeover puts such an object on a probation of 3 s.
- **Test.** `TakeoverCountTest`.
