# A woken alarm ran inside another event's `blockConcurrencyWhile`

- **Found by** an independent test.
- **Symptom.** A request resolved a promise that the alarm awaited, and then incremented a key in a section. The alarm's increment was lost.
- **Cause.** A reaction of another principal gets a task of its own. That task was queued behind the section's start, and the section then admitted it as code that it might be awaiting.
- **Fix.** Woken code precedes the sections that have yet to start, as its microtask does on `workerd`.
- **Cost.** None.
- **Test.** `instance.test.ts`.
