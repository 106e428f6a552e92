# The Go client stayed on a gateway that could not serve it

**Found by** the list of known bugs, as two leads.

**Symptom.** A watch that `--max-watches` refused was retried on the same gateway. Behind one load balancer address, a client never left an isolated replica.

**Cause.** Open reads always followed the active connection. A connection that answered was never closed, and a sole endpoint has only one.

**Fix.** A refused open read moves to the standby and stays there. A client with one endpoint that is not the member's own address reconnects
about a second after its gateway has stopped serving. That costs such a client a handshake a second during an outage.

**Test.** `TestOpenReadThatAFullGatewayRefusesMovesToTheStandby` and `TestClientOfALoadBalancerLeavesAGatewayWithoutAPrimary`.
