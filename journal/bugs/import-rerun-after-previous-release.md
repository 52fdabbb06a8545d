# An import that the previous release began could not be rerun

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** The previous release imported a new export. The same import by the new release reported other content for each object.
- **Cause.** The previous release writes the export's epoch table as a record, which the new one omits.
- **Fix.** The comparison accepts that record.
- **Cost.** None.
- **Test.** `ResumedCreationTest.recognizesAnImportThatThePreviousReleaseWroteWithTheEpochTable`.
