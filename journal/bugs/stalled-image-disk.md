# A stalled disk hung activations

An independent test of recovery, by a model, found it. With one node's file system frozen, the objects that had an image there answered through no node.

The node claimed the object and then read the image without a timeout. Queued image writes also kept their states in memory for the whole stall.

`ImageDisk` now fails all outstanding reads and writes once the disk has completed none for 3 s. A failed read is a cache miss, so the state comes
from the bucket. Images are skipped until the disk has completed those operations. The cost: a stall of 3 s discards the images that were being read or
written.

The two tests of a stalled disk in `BlockedActivationTest` fail without the fix.
