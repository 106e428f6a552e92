# removed-members: a new client closed its only serving connections

**Found by** seed 20064230 of `TestSeeds` at `95064020`. A new worker did not join within 8 s, while two removed voters kept running.

**Cause.** We suspected the dial budget, but the client never dialed. Its survey asks five endpoints with three sockets, and closed the two that served. It kept the two removed voters and a
gateway that was cut off. Three of five endpoints looked like a majority without a primary, for which a client waits 57 s before it dials again.

**Fix.** The survey keeps the first socket whose member serves. The seed passes at its commit with that change.

**Test.** `TestSurveyKeepsTheConnectionToAServingMember`. Without the fix, 43 of its 100 clients keep no serving connection.
