# The status reported failing deletions long after an outage

- **Found by** `OperationsTest`, which timed out in one run of CI, and then in 4 of 10 runs alone.
- **Cause.** Only a successful deletion ended the report. Probes used to send one after an outage; since [real requests are the evidence](../decisions/health-by-progress.md), an idle node may send none.
- **Fix.** The write that ends an outage of writes also ends the report. Three further failures renew it.
- **Second fix.** After an outage of deletions alone, the report stayed if only probes' deletions had failed, which are not repeated. It now ends after 30 s without a deletion.
- **Test.** `BucketHealthTest`.
