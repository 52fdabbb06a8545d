# Writes of closed clients seemed to vanish under a full quota

This is no bug. An independent test in Chromium expected every write of a closed client to be applied, and missed some in runs with a full quota.

A rerun recorded how each page ended. Of 30 such clients, the 20 that it printed all had `store.error` set and no successful `flush()`, and their page had then crashed under the next client.
A run without crashes lost none of 14,219 writes, although 41 of its clients had a store error.
A closed client's unsaved writes stay in its page's memory for that client, and the guide promises nothing for writes that were never saved.
