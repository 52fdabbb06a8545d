# The recovery of one object ended with a false loss record

- **Found by** an independent test of the documented recovery, by a model.
- **Symptom.** After a deletion, a write to the name, a second deletion and `restore-backup`, `verify` failed and a node reported a loss.
- **Cause.** The recovered head's loss entry explained only higher sequences, but those of the second object had started again at 1.
- **Fix.** A loss entry explains every position of the epochs after that of its surviving write, through its own.
- **Cost.** None.
- **Test.** `ReplacedHeadTest.recoveredHeadExplainsTheLowerSequencesOfADeletedSuccessor`.
