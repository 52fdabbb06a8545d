# `backup` failed on a working link of 2 Mbit/s

- **Found by** an independent test of stores and networks, by a model.
- **Symptom.** Its uploads timed out, and it reported an outage.
- **Cause.** Up to 256 uploads shared the link, so each exceeded the progress timeout.
- **Fix.** `UploadLimiter` starts with 256 KiB in flight, and doubles that in each round trip while uploads take under 3 s. The same test then stored 24 MB in 120 s, of a possible 30 MB.
- **A second cause,** found by reading after the test had failed on a busy machine. One timeout counted as an outage until the next success, so a command gave up during a retry that made progress for 30 s. It now needs a further timeout after that time.
- **Cost.** A few round trips before a fast link is full.
- **Tests.** `UploadLimiterTest`, `BucketSessionTest`.
