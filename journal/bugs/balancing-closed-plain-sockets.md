# Balancing closed the plain sockets of unrelated boards

An independent test ran one board with 300 viewers beside 240 quiet TypeScript boards. In 45 s, 57 quiet boards moved, and each move closed a plain WebSocket with 1012.

Only moves toward sockets tested for plain ones. Moves for balance preferred objects without *local* sockets, which includes those whose plain sockets are forwarded.

`MovePlanner` now skips such objects, and the test is repeated just before the object stops, since a socket may arrive while the state is copied.
A node without memory still moves one if all its large objects have plain sockets: the alternative is to refuse their writes.
