# The journal's summary hid the entries of a failed write

- **Found by** a random seed of the simulation.
- **Symptom.** A disk had a failed sync, and its node restarted twice. Its copies then answered "unknown", so the loss of one other disk blocked two recoveries.
- **Cause.** The failed write had reached the file. The first restart read it, and stored the higher end in a marker. The second skipped that file,
  because the summary of the first process listed it, without those entries. The copy then ended in a gap.
- **Fix.** The summary omits a file with a failed write.
- **Cost.** Each start reads that file, until a later summary lists it.
- **Test.** `LongLogScenarioTest.summaryOmitsAJournalFileWithAFailedWrite`.
