# Idle objects stopped in a write outage

**Found.** An independent test of store and machine faults, by a model. Objects whose idle timeout passed while the
bucket refused writes confirmed nothing until the outage ended.

**Cause.** The release of an idle object tested the bucket with a read. The scenario test left this kind of outage out.

**Fix.** Like a move, it first writes the head while the object still runs.

**Cost.** An idle release takes two PUTs instead of a GET and a PUT.

**Test.** `OutageScenarioTest.idleTimeoutStopsNoObject`.
