# Two objects had one id

- **Found by** an independent test.
- **Symptom.** A client opened `~~ada` beside `ada`, passed a rule that compares `id.name`, and spent a balance twice.
- **Cause.** The prefix was removed from any name, although it is added only to some.
- **Fix.** An id has a name only if that name maps back to its object. Every other object name gets distinct bytes. Refusing such names was the other option, but would have hidden stored objects.
- **Cost.** Such an object's id changes.
- **Test.** `object-id.test.ts`.
