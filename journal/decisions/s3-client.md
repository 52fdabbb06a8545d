# An S3 client on Netty

## Problem

A failover makes thousands of small bucket requests within a second, from a process that has made a few a second until then. In
[traces](failover-cpu-shares.md), the S3 SDK and the JIT compilers were half of the survivors' CPU. Each request in flight also held a
thread, and each new connection to a real store would need a handshake in the JDK's TLS code, which nothing else in a node had run.

## Options

CPU of the whole process for each request, compilers included, in ms. After 120 requests, a client made bursts of 1,200 small PUTs and
GETs, 150 at a time, against the emulator without TLS. The machine was busy, so only the ratios count.

| Client | First burst | Second | After 25,000 requests | CPU until the first answer, s |
|---|---|---|---|---|
| The SDK on Apache's blocking client | 11.3; 12.5 | 4.9; 7.1 | 1.45; 1.81 | 7.0; 7.5 |
| Netty, with the SDK's signer | 3.5; 3.9; 3.5 | 2.1; 1.3; 1.8 | 0.16; 0.20 | 3.6; 3.3; 3.4 |
| Netty, with our signer | 2.8; 2.5; 2.5 | 1.4; 1.5; 1.3 | 0.23; 0.21 | 3.3; 3.2; 3.5 |

The last is the choice. Most of a first burst is compilation, so the amount of code decides, and Netty's channels and buffers are compiled
already. The signer is 60 lines of a frozen specification, saves a quarter of the first burst, and is tested against the SDK's and
against MinIO. Warm, it gains nothing.

The SDK still supplies credentials, Amazon's endpoints, proxy settings and the XML parser. TLS is BoringSSL's, with the JVM's trust store;
its gain was not measured.

Not built: the SDK's signer on its Apache client, which keeps the threads and the JDK's TLS; and the JDK's `HttpClient`, which repeats a GET
on a closed connection by itself.
