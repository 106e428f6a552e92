# HTTP/2 is preferred, and a planned stop finishes HTTP requests

## The version

Replicas [preferred HTTP/1.1](http-client-protocol.md) only so that curl would print headers in their usual case. In TLS the server's order
decides, and neither curl nor Java's `HttpClient` offers HTTP/2 alone, so both always got the version that cannot carry a fleet.
The Python client and nginx offer no HTTP/2, and are not affected.

Reversing the order was expected to be the whole fix. Real clients then showed that it was not:

| Client | Result with only the new order | Decision |
|---|---|---|
| Chromium, with a client certificate | The status page worked | |
| curl 7.88 and Java 17.0.15, with a body over the limit | curl exited with 92, and Java timed out. Both lose a response that `RST_STREAM` with `NO_ERROR` follows | The server opens the stream's window and discards the body. That needs no state |
| Java, without a certificate | Every probe failed with "GOAWAY received", because that frame preceded the one permitted response | The sweep closes such a connection once it is silent. Closing it as soon as it had no stream cut off a discarded upload |
| Java, with 300 watches | 50 failed with "too many concurrent streams" | Documented. A higher limit would only move the failure, and costs memory |

The server also answered each late frame of a closed stream with another reset, which section 5.1 of RFC 9113 forbids. It now discards them.

## The planned stop

A stop waited for the gateway's requests, and not for the HTTP handlers. Nothing told an HTTP client to leave, so a busy one was refused
after 2 s, an upload lost its connection, and a handler could see the shutdown before its reply and report `outcome_unknown`.

The stop now closes the listener, sends `Connection: close` or `GOAWAY`, and serves until no request has been open for 50 ms.

| Option | Why not |
|---|---|
| `http.Server.Shutdown` | It closes a connection between two requests of a busy client, which cannot know whether the second one was read |
| Closing the listener at SIGTERM | A load balancer still sends new connections, which the replica can serve during the transfer of its role |
| One `GOAWAY` with the last stream ID | It refuses the streams that are on the wire. The first frame now has the maximum ID, and the real one precedes the close |
| Withdrawing the waiters of `wait_ms` | Every rolling restart would reorder the queues |

A wrong guess was that a stopping replica ends its watches and lock waits by itself. It does not, and one lock wait delayed the stop by the
whole 10 s, so the drain now ends them first.
