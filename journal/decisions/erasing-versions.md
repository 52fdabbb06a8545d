# Erasures delete versions

## Problem

On a versioned bucket, `purge()` and `deleteObject()` left all their data as noncurrent versions, and had no way to report that. An expected failure showed it.

## Options

| Option | Result |
|---|---|
| Refuse the call, or report to a new handler | Erases nothing more. |
| After an erasure, delete the noncurrent versions under the object's prefixes | Not built. It also destroys the only copy of a needed blob that someone else has deleted, and misses segments, held heads and backups. |
| The adapter's `delete` removes the key's versions, and an erasure those of the head | Chosen. One place covers every key, and only keys that Tenure has decided to delete. |

The adapter learns that a bucket is versioned from version ids and delete markers in its responses, so an unversioned bucket gets no further request.
From then on it deletes by version id, the latest last. Deleting the key first would hide it from the listing that repeats an interrupted erasure.

The permission is the switch. An operator who wants versioning to protect against Tenure itself withholds it, and gets the earlier warnings.

## What remains

A head's version `null` is kept. While versioning is suspended, a write reuses that id, so its deletion could remove the current head.
`VersionedBucketTest` runs against MinIO. Amazon S3 was not tested.
