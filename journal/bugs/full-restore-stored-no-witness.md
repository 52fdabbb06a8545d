# A full restore stored no witnesses

- **Found by** an independent test on real processes.
- **Symptom.** In a restored cluster, a small object whose head was lost before its first use was served as empty, and `verify` passed. `tenure restore` could not take such an object back across a schema version. By reading, an import or recovery that was killed between a head and its witness left the same state.
- **Cause.** `ClusterRestore` wrote heads itself.
- **Fix.** It uses `HeadInstaller.installHead`, like the other commands. A resumed run stores missing witnesses. For clusters that earlier releases restored, `verify` counts them and `repair --all` stores them.
- **Cost.** One more PUT for each restored object, and a listing of heads and witnesses in `verify`.
- **Test.** `InstalledHeadTest`.
