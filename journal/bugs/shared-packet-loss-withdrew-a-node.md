# A healthy node withdrew when all nodes lost packets

- **Found by** the simulation. The test had been relaxed to allow up to 7 of 24 seeds.
- **Symptom.** Within 11 s of a loss on all links, one node resigned: 6 of 60 seeds at 15%, and 1 of 60 at 5%, in runs of 20 s.
- **Cause.** A link counted as steady until a reply was 1 s late. One of three lossy links often avoids that for seconds, and its two nodes then
  formed a majority against the third.
- **Fix.** A link's *jitter* rises with each padded echo that takes as long as a retransmission, and falls with each prompt one. Links with any jitter
  outvote a node only if it is silent, or has answered nothing on a lane for 10 s. None of 200 seeds at each of 5, 15 and 30% resigns within 15 s.
- **A first attempt** allowed one recent delay, so that a pause would not count. It passed 60 seeds, and failed after the draws had shifted:
  in the first 3 s a lossy link may have only one sample, because a delayed echo holds up the next.
- **Also.** A node that has withdrawn for its peers returns only with at most one recent delay, or after 30 s. With loss on that node alone, 2 of 80 seeds have a
  second withdrawal instead of 7. Waits of over 5 s are unchanged: 12 of 80 instead of 13.
- **Not tried.** Counting jitter as an impairment would shorten those waits, but would also withdraw a node that is only busy.
- **Test.** `PartialFailureScenarioTest.noNodeResignsIfAllLosePackets`, 24 seeds at each of three rates.
