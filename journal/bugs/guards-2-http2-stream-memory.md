# guards-2: HTTP/2 streams exhausted the memory

**Who found it.** `guards`.

**How it showed.** 124 connections without a certificate, each with 250 requests and a closed window, took 2.8 GiB.

**Cause.** The buffer budget counted partial frames and unread bodies, but neither decoded headers nor handlers.

**Fix.** A stream now counts its header beyond 4 KiB, and 8 KiB while its handler waits for the client to send or to read. The existing
eviction then closes the largest connections. Charging every handler was rejected, because a few thousand ordinary watches would fill
the budget; the gateway already limits the number of requests that wait for it. See also
[guards-7](guards-7-unauthenticated-connections.md).

**Test.** `TestStreamsThatTheClientHoldsCountAsBuffered` in `internal/network/http2server`.
