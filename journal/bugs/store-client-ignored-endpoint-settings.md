# The store's client hid certificate errors, and ignored endpoint settings

- **Found by** an independent comparison with the AWS SDK's behaviour.
- **Symptoms.** An untrusted certificate was reported as "General OpenSslEngine problem". The dual-stack setting had no effect, and neither had the bucket's own host in `no_proxy`.
- **Causes.** The failure dropped the exception's cause. `S3Utilities` reads no endpoint settings by itself. The proxy was selected by the service's host alone.
- **Fix.** The failure names the cause, the dual-stack and FIPS settings are passed on, and either host excludes the proxy.
- **Test.** `S3EndpointTest`, `ProxyVariablesTest`. No request has gone to Amazon S3.
