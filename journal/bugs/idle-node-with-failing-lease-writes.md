# An idle node refused every activation while only its lease writes failed

- **Found by** an independent test of the bucket limiter, by a model. The limiter had introduced it.
- **Symptom.** With a 503 for PUTs under `leases/`, 8 of 8 creations got a 503.
- **Cause.** An idle node writes only its lease, whose failure counts as an outage of writes. After 4 s without a successful write it refused lookups, so it never tried another key.
- **Fix.** A stored probe ends the silence that lookups require for a refusal. It does not end the outage, so the limiter keeps its pacing, and nothing changes while probes fail too.
- **Rejected, untried.** Requiring a second failing key would delay the refusals of an idle node in every real outage.
- **Cost.** While all of a node's real writes fail and `probe/` works, lookups wait for their timeout instead of being refused.
- **Test.** `LeaseWriteFailureTest`.
