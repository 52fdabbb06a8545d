# epoll or io_uring

## Problem

Under epoll, each socket read and write is a system call of its own. io_uring submits those of one loop
iteration together.

## What was tried

Netty 4.2.21's io_uring transport on every event loop (commits dbcff7e and 9982023). It never served a
load, so **there are no figures for it**. Three failures came in turn:

1. Peers could not connect. An accepted socket moves to the loop that suits its purpose, and that move
   did not work between rings. Stopping reads and waiting 20 ms before and after the deregistration
   got past it.
2. Nodes halted with EINVAL from `io_uring_enter`. Netty registers the ring's descriptor for one thread,
   and [the watchdog](core-loop.md) moves the loop to another. Turning off `SINGLE_ISSUER` was expected
   to be enough, and was not. The halts ended when the new thread registered the descriptor again, by
   reflection into Netty.
3. The cluster then formed, but no load completed within 70 s in three attempts, while the same runs
   under epoll did. The cause was not found.

## Choice

epoll. The transport assumes that a socket and a ring stay on one thread, and this design moves both.
Whether io_uring would be faster is open.
