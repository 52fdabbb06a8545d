# What a cluster remembers of its classes, and their ids

## Problem

Independent tests by models found two faults. A class's type came from the `migrations` of the current configuration, so a rename in `exports`, or the removal of an old rename, gave the class
empty objects without an error. And an id's string was only the name, so two classes had one id for one name, and accepted each other's.

Both need a fact that no bundle has: which types this cluster has run, and since when. Object keys are hashes, so the bucket cannot be listed by type.

## The record

`types.json` has each type's id scheme, the types that have run and are not declared deleted, and the last 16 sets of types. A start reads it, and writes it by CAS only if it changes.
It is written from format 6 on. Each node keeps a copy on its disk, which gives the same check before that.
That copy was also meant to cover a lost key, but an independent test started a node with an empty disk first, which took the cluster for an upgraded one and changed every id. The record now has a second key,
`types-witness.json`. If both are lost and that happens, the nodes that kept their copies refuse to start instead of adopting the guess.

| Option for a removed rename | Result |
|---|---|
| The cluster maps class names to types, as Cloudflare does | Not built. One bundle would have other URLs on a new cluster, and the types are needed before the bucket answers. |
| Refuse every bundle that lacks a recorded type | Not built. During a rollout that adds a class, a node that crashes could not start with its earlier bundle. |
| Refuse unless the type is declared deleted, or exactly these types have run before | Chosen. |

The build applies the same check to the bundle that it is about to replace, since nodes restart from that file. A deploy cannot change types at all; its refusal used to advise the restart that orphaned them.
A class that is deleted and created again under its name would open the old objects, where Cloudflare's is empty, so the build asks for its type.

Limits: a type counts as stored once it has run, with or without objects. Two classes that swap names keep the set of types, so the removal of that rename passes. Java types are not recorded, because their names are explicit.

## Ids

An id must lead back to its object without a table, because `idFromString` is synchronous.

| Option | Result |
|---|---|
| A tag of the type before the name | Names of 25 to 32 bytes, such as 32 hexadecimal digits, would no longer have 64 digits. |
| A setting, off by default | The default stays wrong. |
| XOR with SHAKE256 of the type | Chosen. Lengths are unchanged. Under another type's mask, 32 bytes are valid UTF-8 with padding about once in 10^8, by estimate. |

Unique ids had a checksum of their type already, and are unchanged.

Programs have stored the old strings, so those types keep the scheme `shared`:

- Below format 6 every type is `shared`, so a rolling upgrade and a rollback change nothing.
- The first record gives all types `shared` if the bucket has a lease or a head. That covers an upgraded cluster, and an earlier backup or export.
- A later new type is `distinct`, unless its bundle has protocol 1. Such a bundle is refused for a `distinct` type.
- A backup has a copy of the record. An export marks its objects with `distinctIds`, and an import or a recovery refuses a type that has the other scheme.
  An earlier export has no mark, and counts as `shared` only if it has SQL or TypeScript values. Counting every one refused the move of the Yjs example from Java, which has no such ids.

Workers therefore start after the record is read. Starting them earlier would need a guess and a restart, or would fail a module that computes an id's string as it loads.

## Design for ids from Cloudflare (not built)

Cloudflare's id has 24 bytes, random or an HMAC of the name, and 8 bytes of MAC, both under a key of the namespace. Only a self-hosted workerd reveals that key, as `uniqueKey`.
The import gives such a type a third scheme in `types.json`, `imported`, which backups and exports carry like the others.

1. **An object without a name** is stored as `~` and its 64 digits, as unique ids are today. Under `imported`, `toString` returns those digits, and `idFromString` accepts any 64 digits that are no valid `distinct` id.
   Without the key it cannot refuse another class's imported id. With a known `uniqueKey` it checks the MAC.
2. **With a known key,** `idFromName` computes workerd's id, and every object of the type is stored under its digits, with its name in its host state for `ctx.id.name`. Nothing else is needed.
3. **Without the key, an object with a name** is stored under that name, with its old digits in its host state, which `ctx.id` reports. A small alias object `~DIGITS` holds the name, and the worker forwards its calls,
   so both `idFromName` and a stored string reach one object. The alias is written before the object, and the catch-up pass treats both as one.
4. What cannot work without the key: `idFromName(name).toString()` outside the object is synchronous, and gives the `distinct` string, not the old one. Both strings reach the object, but they are not equal.
   For programs that use it as a key, the import can put a table of names and ids into the bundle's data, at about 100 bytes for each object in each worker.

A type that has run as `shared` or `distinct` and has objects is refused by that import. Tenure's own ids cannot be mistaken for imported ones, apart from the estimate above.
