# A power loss while journal files have holes

## Question for a cluster

While syncs are large, [new journal files get no zero fill](journal-zero-fill.md), so each sync also has to store metadata. The simulation does not run `FileDisk`, one machine cannot lose power,
and the earlier power losses had 2,500 writes/s a node, at which files are filled. Do three machines keep every confirmed write if they all lose power while they write into holes, and the bucket refuses writes?
