# A closed second tab stayed in Yjs awareness

**Found by** an independent test of the client libraries, by a model, in an unreleased change.

**Symptom.** A newcomer still saw a browser's second tab 40 s after it had closed.

**Cause.** A state belonged to the connection that announced it first, and the first tab forwards the second one's state before that
tab's socket opens. The removal that clients send after their timeout was ignored, because its clock is unchanged.

**Fix.** A client sends its own state before it answers the state vector, so that state belongs to its connection. A removal with an
equal clock is accepted, as in `y-protocols`.

**Cost.** One map entry in memory for each connection.

**Test.** `yjs.test.ts`, "removes the awareness of a closed tab that another tab forwarded first" and "relays the removal of an
awareness state with an unchanged clock".
