# A write that another tab had sent from a string was held as refused

- **Found by** the fault simulation, seed 2037 with `resume` strings. Not tried in a browser.
- **Symptom.** A frozen tab had loaded a stored queue. Another tab sent it from a string. The first then held it as `refused`, and the resend applied it twice.
- **Cause,** by reading. The save of `suspend()`, which marks the writes as sent, had not committed, and the other tab had deleted the record since.
- **Open.** No fix has been tried. A loaded queue whose record has vanished or names another lock could count as shared.
- **Test.** `faults.test.ts` expects the failure: "sent from a string".
