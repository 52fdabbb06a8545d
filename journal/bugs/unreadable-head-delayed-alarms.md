# An unreadable head delayed the alarms of a crashed node

- **Found by** an independent test on real processes, before a release.
- **Symptom.** While the reads of a few unrelated heads failed, the alarms in a crashed node's log were over 38 s late, instead of 9 s.
- **Cause.** Any slow read of a head counted as a backlog, which prolongs an inheritance, and so delays the drain.
- **Fix.** A read that has started no longer counts, because a few failing keys also look like a congestion. Without one, only a queue that advances does.
- **Test.** `InheritanceTest.unreadableHeadOfAnotherObjectDoesNotDelayTheDrain`.
