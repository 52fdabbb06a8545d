# A closed link's invocations stayed in memory without a reservation

- **Found by** the simulation's comparison of retained and reserved memory.
- **Symptom.** In a bucket outage, a node retained 8 MB of forwarded requests that it had not reserved.
- **Cause.** Closing a link released its reservations, but lookups that were still waiting referred to the requests.
- **Fix.** The link holds them, and drops them when it closes.
- **Cost.** One map entry for each forwarded request.
- **Test.** `UnchargedMemoryTest.reservesEverythingThatANodeRetains`.
