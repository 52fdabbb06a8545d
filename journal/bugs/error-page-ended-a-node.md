# An error page during an upload ended the node

- **Found by** an independent test of faulty stores, by a model.
- **Symptom.** A front end answered with an error page for 0.3 s, and a node that was uploading a chunk exited.
- **Cause.** It read the page back, and took it for other content under a key that is never reused.
- **Fix.** Such a page is a bucket failure, and the upload is repeated. A blob that stays damaged is replaced.
- **Cost.** None.
- **Test.** `ReplacedHeadTest.errorPageIsAnOutage`.
