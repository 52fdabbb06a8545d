# Applications saw the balancer's address and scheme

- **Found by** two independent tests, by models.
- **Symptom.** Behind the supplied nginx file, 36 of 40 messages of 20 chat users were rate-limited, and `request.url` had `http://` for an HTTPS client.
- **Cause.** Both came from the socket.
- **Fix.** `--trusted-proxy` names the peers whose `X-Forwarded-For` and `X-Forwarded-Proto` count. The chain is read from its end, so what a client has sent itself is never believed. No private range is
  trusted by default, since clients may be in it. Java had no address at all, and gets `Tenure-Client-Address`.
- **Tests.** `TrustedProxiesTest`, and `entry.test.ts` with both balancer files.
