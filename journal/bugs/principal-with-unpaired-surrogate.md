# A principal whose name was cut inside an emoji ended every node

**Found** by an independent test of the object API, by a model. One Send of that user was enough.

**Cause.** `Principal` accepted an unpaired surrogate, and the key of the deduplication state threw on it. Links between nodes replaced it with `?`, so two users could become one.

**Fix.** The constructor refuses it in the name and in claims, so the access rule fails for that client alone. Stored records hold valid UTF-8 only, and open as before.

**Cost.** Such a user gets `handler_failed` until the rule cuts names at a code point.

**Test.** `EdgeValuePropertyTest.carriesEveryPrincipalAndResponseThatCanBeConstructed`.
