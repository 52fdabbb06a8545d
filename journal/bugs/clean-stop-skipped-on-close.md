# A clean shutdown closed plain sockets without `onClose`

- **Found by** an independent test of the clients, by a model.
- **Symptom.** After SIGTERM to the owner, a plain socket closed with 1012, and what `onOpen` had stored for it stayed.
- **Cause.** A stopping object detached all sockets after its last turn, as if they resumed at the next owner. Plain sockets never do.
- **Tried and undone.** The object ran `onClose` in final turns before a release or a transfer. An independent test then lost a room that deletes itself when its last client leaves: a `restore` or a deploy erased it while it was in use. A fix must let the handler tell such a stop from a client's close.
- **Fix.** The next owner calls [a separate handler](../decisions/lost-connections.md).
- **Tests.** `LostConnectionTest`, whose `keepsAnObjectWhoseOnCloseWouldDeleteIt` has that counterexample.
