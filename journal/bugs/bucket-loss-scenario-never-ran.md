# No random seed ran the scenario of a bucket loss

- **Found by** a run of only those seeds, which executed no step.
- **Symptom.** `RestartsBesideBucketLoss` had run only while it was forced on every seed. With its share of 15% it never ran.
- **Cause.** Its draw repeated the world's first, and a value under 0.2 there puts the seed beyond the fault budget, which excludes the scenario.
- **Fix.** The draw comes from a split generator. 172 of seeds 1 to 2,250 run the scenario.
- **Cost.** The general fault injector loses those seeds, so CI runs 250 more.
- **Test.** `RandomSeedsTest` requires the scenario's event.
