# Clients reached a class that trusted the entry

- **Found by** an independent test.
- **Symptom.** A warning advised `--allow-anonymous`, which opened every class with the access `none`. The access that `tenure.v1` needs also opened `fetch`, where a viewer forged the header that the entry sets.
- **Cause.** `none` was represented as a missing rule, and one setting governed both protocols.
- **Fix.** `none` is a rule that refuses. If an application has an entry and a `TenureObject`, `fetch` is reachable only through stubs, unless the class has `direct_fetch`.
- **Cost.** Applications that relied on either need a setting. An earlier bundle keeps its `fetch` open until it is built again.
- **Test.** `ScriptObjectTest.opensNeitherAClassWithoutAccessNorAFetchBehindTheEntry`, and `build.test.ts`.
