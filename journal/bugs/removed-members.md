# removed-members: a new client closed its only serving connections

**Found by** seed 20064230 of `TestSeeds` at `95064020`. A new worker did not join within 8 s, while two removed voters kept running.

**Cause.** We suspected the dial budget, but the client never dialed. Its survey asks five endpoints with three sockets, and closed the two that served. It kept the two removed voters and a
gateway that was cut off. Three of five endpoints looked like a majority without a primary, for which a client waits 57 s before it dials again.

**Fix.** The survey keeps the first socket whose member serves. The seed passes at its commit with that change.

**Test.** `TestSurveyKeepsTheConnectionToAServingMember`. Without the fix, 43 of its 100 clients keep no serving connection.

**A second path.** In seed 177 of `TestConversionSeeds`, a client abandoned its dial of the only voter, which was paused, for a third removed member. It then waited the same 57 s.
An abandoned dial is now repeated once all three sockets are connections that do not serve. Without that, 10 of the 40 clients of `TestClientsFindTheLastVoterAfterItsPause` stayed unserved.
