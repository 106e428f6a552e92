# upgrades-1: the steps for `no_intact_state` started no scrub beside a gateway-only member

**Who found it.** The tester `upgrades`.

**How it showed.** The operator overwrote the damaged file of a sole voter and ran `backup save`. It succeeded, but the voter kept the condition.

**Cause.** Only a replica that is asked for the backup starts a scrub, and the command chose the intact gateway-only member.

**Fix.** The condition and the manual now say to give the command only the damaged replica's address. A scrub after every write, or on a timer, would
read the whole state again and again while the damage lasts.

**Test.** Only the text has changed, so there is no new test. The tester's script passes with that address.
