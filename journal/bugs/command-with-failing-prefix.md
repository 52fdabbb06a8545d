# `export` never stopped while only `history/` hung

- **Found by** an independent test of the commands on a faulty store, by a model.
- **Symptom.** It still ran after 110 s, although commands give up after 30 s of failures.
- **Cause.** Any success restarted the 30 s, and the command renews its hold every 10 s.
- **Fix.** `PrefixFailureDetector`, in every command's session, also stops the command once an operation has been retried for 30 s and no request of its direction has succeeded under its top-level prefix. A limit for each operation alone would stop a backup whose uploads time out now and then on a slow link.
- **Cost.** While other keys of the same prefix are answered, a failing key is retried; its 30 s start with their last answer.
- **Test.** `BucketSessionTest`.
- **Found again** for `holds/heads/`, whose failures the renewals under `holds/open/` hid. Each prefix under `holds/` now counts by itself.
