# An outage of 29 s paused owners

**Found.** An independent test of store and machine faults, by a model. An outage that began just before a renewal
paused the owner for 2 s.

**Cause.** A lease of 30 s that is renewed every 3 s assures only 27 s.

**Fix.** The default is 38 s, which assures 35 s: the outage, and a request's timeouts and backoff after it.
Renewals stay at most 3 s apart, because that interval bounds how long a lost bucket goes unnoticed.

**Cost.** Waits that are counted in lease durations grow by 27%, such as the earliest declaration of a loss.

**Test.** `OutageScenarioTest.defaultLeaseOutlastsAnOutageOf30Seconds`. The other scenarios keep a lease of 30 s.
