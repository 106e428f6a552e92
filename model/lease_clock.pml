/*
 * One session on the lease clock: internal/core/primary/lease_clock.go, internal/core/state/sessions/leases.go and the
 * client's own deadline. Failovers, pauses and lease extensions occur at any time and without bound.
 *
 * Properties:
 *   1. The session does not expire while its client relies on it.
 *   2. It expires within two leases of lease clock after its last new renewal.
 *   3. An outage of any length advances the lease clock by at most MAX_LEAD for each primary.
 *   4. An extension is no longer than its outage.
 *   5. Within a lease of the last renewal, every outage adds its whole duration or restores a full lease.
 */
#include "common.h"

#define LEASE 3
#define MAX_LEAD 2
#define MAX_RENEWALS 2
#define MAX_UNCOMMITTED 2

/* The client. Renewal 0 is the creation of the session. */
byte sentNumber, repliedNumbers = 1;
byte renewalTicksLeft[MAX_RENEWALS + 1] = LEASE;
byte validTicksLeft = LEASE;

/* The primary. An entry holds its clock advance, the outage that it compensates or 0, and a renewal's number or 0. */
byte ticksSinceStamp, lead;
chan uncommitted = [MAX_UNCOMMITTED] of { byte, byte, byte };
/* inheritedCount of the uncommitted entries are from earlier primaries. */
byte inheritedCount;
byte ticksSinceCommit;

/* The state machine. */
byte remaining = LEASE, appliedNumber, clockSinceRenewal;
/* The sum of the extensions since the last renewal. */
byte extended;

byte advance, outage, number, i;

inline clearScratch() { advance = 0; number = 0; i = 0; outage = 0 }

inline passTime() {
  DECREMENT(validTicksLeft);
  for (i : 0 .. sentNumber) { DECREMENT(renewalTicksLeft[i]) }
  ticksSinceStamp = MIN(ticksSinceStamp + 1, LEASE);
  WHEN(!RULE_CLOCK_FROM_ELECTION, ticksSinceCommit = MIN(ticksSinceCommit + 1, LEASE))
}

inline receiveReply() {
  WHEN(HAS(repliedNumbers, number),
    i = (RULE_DEADLINE_FROM_FIRST_SEND -> renewalTicksLeft[number] : LEASE);
    WHEN(i > validTicksLeft, validTicksLeft = i))
}

inline proposeEntry() {
  advance = (RULE_BOUND_LEAD -> MIN(ticksSinceStamp, MAX_LEAD - lead) : ticksSinceStamp);
  uncommitted ! advance, outage, number;
  ticksSinceStamp = 0;
  lead = lead + advance;
  assert(lead <= MAX_LEAD) /* property 3 */
}

inline advanceClock() {
  clockSinceRenewal = clockSinceRenewal + MIN(advance, remaining);
  remaining = remaining - MIN(advance, remaining)
}

inline applyRenewal() {
  ADD(repliedNumbers, number);
  WHEN(number > appliedNumber || !RULE_NUMBER_RENEWALS, remaining = LEASE; extended = 0);
  WHEN(number > appliedNumber, appliedNumber = number; clockSinceRenewal = 0)
}

inline applyExtension() {
  i = (RULE_EXTEND_BY_OUTAGE -> MIN(outage, LEASE - remaining) : (outage > 0 -> LEASE - remaining : 0));
  WHEN(RULE_BOUND_EXTENSIONS, i = MIN(i, LEASE - extended); extended = extended + i);
  WHEN(!RULE_ADD_EXTENSIONS && outage > 0, extended = LEASE);
  remaining = remaining + i;
  assert(i <= outage);                                                    /* property 4 */
  assert(i == outage || remaining == LEASE || clockSinceRenewal > LEASE) /* property 5 */
}

inline commitEntry() {
  uncommitted ? advance, outage, number;
  ticksSinceCommit = 0;
  WHEN(inheritedCount == 0, lead = lead - advance);
  DECREMENT(inheritedCount);
  WHEN(remaining > 0, applyExtension());
  WHEN(RULE_ADVANCE_BEFORE_COMMANDS, advanceClock());
  WHEN(number > 0 && remaining > 0, applyRenewal());
  WHEN(!RULE_ADVANCE_BEFORE_COMMANDS, advanceClock())
}

/* The new primary's log holds the first `number` uncommitted entries. */
inline electPrimary() {
  inheritedCount = number;
  lead = len(uncommitted);
  for (i : 1 .. lead) {
    uncommitted ? advance, outage, number;
    if
    :: i <= inheritedCount -> uncommitted ! advance, outage, number
    :: else
    fi
  }
  lead = 0;
  ticksSinceStamp = ticksSinceCommit /* always 0 under RULE_CLOCK_FROM_ELECTION */
}

active proctype cell() {
  do
  :: atomic {
       if
       :: passTime()
       :: sentNumber < MAX_RENEWALS -> sentNumber++
       :: select(number : 0 .. sentNumber); receiveReply()
       :: nfull(uncommitted) -> select(number : 0 .. sentNumber); select(outage : 0 .. LEASE); proposeEntry()
       :: commitEntry()
       :: i = len(uncommitted); select(number : 0 .. i); electPrimary()
       fi;
       clearScratch();
       assert(remaining > 0 || validTicksLeft == 0); /* property 1 */
       assert(clockSinceRenewal <= 2 * LEASE)        /* property 2 */
     }
  od
}
