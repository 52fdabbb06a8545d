# Host names with underscores were refused

- **Found by** an independent test, by a model.
- **Symptom.** `--endpoint http://app_store:7000` "must be an http:// or https:// URL". `--admin-url` and the Java client refused such names too.
- **Cause.** `java.net.URI` reports no host and no port for them.
- **Fix.** `UrlHosts` reads both. The JDK's HTTP client refuses the name itself, so an admin command passes it the address.
- **Limit.** `--trace-endpoint` and the proxy variables go to libraries that use `URI`. A node would keep a resolved address after its container has moved, so it refuses those names, and says why.
- **Tests.** `HostNameTest`, `UrlHostsTest`.
