# A starting node held clients that its peers could serve

- **Found by** an independent test of the hold at a starting node.
- **Symptom.** A node that lost its bucket or its disk while it started held its clients for 25 s after its peers had taken over. One that restarted in a write outage held the
  sockets of its peers' objects until the outage ended.
- **Cause.** The check for a takeover ran once, and the hold's Pongs suppress every hedge.
- **Fix.** Until the node serves, the hold expires after 5 s. The store probe renews it, and from then on a check each second. A takeover ends it at once. The three cases took 4.3, 7.1 and 5.0 s
  instead of 24.6, 26.2 and 16.
- **Rejected.** A fixed limit of 3 or 5 s: on 60 starved machines a node served up to 8 s after its port opened, whereas its probe passed within 0.6 s.
- **Cost.** A listing and a read each second while a node holds sockets and does not serve. A node whose check takes over 4 s loses its clients to other nodes.
- **Forwarded sockets.** The hints included them, so they waited although their objects ran on peers, for up to 30 s if only the writes of leases failed. The hints now also list the objects that ran on the node, and only those are held before it serves. Omitting the others altogether would delay most sockets behind a random balancer by up to 10 s. The file got an envelope with that change; a corrupt one had only cost time.
- **Tests.** `StartingNodeTest.endsTheHoldIfTheBucketStopsAnswering` and `endsTheHoldDuringAWriteOutage`, `SocketAdmissionTest`. For forwarded sockets, `doesNotHoldASocketWhoseObjectRunsOnAPeer`.
