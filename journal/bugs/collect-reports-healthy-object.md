# `collect` reported a missing chunk of a healthy object

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `collect --retention` exited with 1 in 2 of 24 random runs.
- **Cause.** It did not read the head again when a blob had been deleted under it. The test shows that cause; that the two runs had it is an inference.
- **Fix.** It repeats an object while its head changes, as the other commands do.
- **Cost.** None.
- **Tests.** `CollectRaceTest`.
