# Clients did not return to a gateway-only member

**Found by** the tester `goclient`.

**Symptom.** 90 s after a member had been cut off from the voters for 15 s, none of its 30 clients had returned.

**Cause.** Connections were sorted by their last stall, however old. Only a reply cleared it, and a standby gets no request.

**Fix.** A stall is forgotten 15 s after it began. The cost is that a client tries a gateway that stays stalled again at that interval.

**Test.** `TestClientReturnsToAGatewayThatHadStalled`.
