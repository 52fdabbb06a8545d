# Fences closed unrelated sockets

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** After an object had closed 300 sockets, a failover dropped the state of its other connections.
- **Cause.** All connection ids shared 256 fences, and so did all tags.
- **Fix.** Each of the 256 keys holds its latest 16 ids exactly. An older fence applies to the whole partition, but the attached connections are saved again when it is 8 ids from that. They are also saved again after a lookup that was meant for a detached socket. The value starts with the position that the previous release reads, so it needs no new format.
- **Cost.** A fence writes up to about 300 bytes in place of 9. A save sends each state to its gateway, at most every 200 ms.
- **Limit.** A socket still reconnects if over 16 other ids of its partition are fenced while it is detached, which takes thousands of changed connections.
- **Test.** `ResumptionTest.resumesBystandersAfterManyCloses`.
