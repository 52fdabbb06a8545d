# A second node recovers a log beside a slow upload (open)

- **Found by** runs of an outage's end.
- **Symptom.** Two nodes upload the same backlog to a full bucket. Nothing is lost, and one of them yields when both advance.
- **Cause.** A recoverer stops reporting its progress if one step takes over 5 s, or while its own requests count as an outage. In one of six simulated outages, timeouts of reads set that flag 1.5 s into the recovery; none of the six had a second recoverer.
- **Why it stays.** The bucket's interface shows no progress within a request, so a slow upload looks like a recoverer without the bucket. A longer wait would delay every object of the log in that case, to save one segment's upload.
- **Test,** expected to fail: `BacklogScenarioTest.oneNodeRecoversTheBacklogIfAnUploadTakesSixSeconds`.
