# An application's close in the client libraries

`close(4403, "revoked")` reached the libraries as a lost connection, so they reconnected and kept their mirrors.

| Option | Result |
|---|---|
| Each library reads the WebSocket's status code | It works with earlier nodes, but earlier libraries go on reconnecting, and a proxy's 1000 looks like the object's. |
| A new field in Close | Both libraries' error types would change. |
| A Close frame with the code `closed_CODE` | Every library already reports it, and stops unless it is retryable. Chosen. |

No list of codes can tell a revocation from another reason, so every final code of the application drops the mirrors, also a refusal
by `onOpen`. 1012 and 1013 ask for a reconnect in the WebSocket registry, and do so here.
