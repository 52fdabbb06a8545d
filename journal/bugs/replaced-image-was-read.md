# A load read an image that was being replaced

- **Found by** an independent test with restarts and restores, whose nodes logged `ignoring an unreadable image: NoSuchFileException`.
- **Symptom.** That warning, and a load from the bucket although the disk had a newer image. No stall or wrong answer was seen.
- **Cause.** A release writes an image in the background, and its end deletes the previous one. An activation that follows at once has chosen that previous image, and reads do not wait for writes.
  A simulation of releases gave the same event. The index was right at all times.
- **Fix.** A load whose image has left the index selects again. Only an image that is still in the index counts as unreadable.
- **Test.** `ImageRefreshTest.usesTheImageThatReplacesTheOneBeingRead`.
