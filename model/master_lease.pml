/*
 * The master lease: internal/core/consensus/lease.go, transfer.go and the held votes of election.go.
 *
 * Replica 0 is the primary. The other replicas may at any time vote for its successor, and replica 3
 * may replace replica 1 through a joint configuration. Property: the primary gives no read index to
 * a read that arrived after the successor was elected.
 *
 * A message that was sent can be received at any later time, repeatedly or never. Time can pass
 * between any two steps, which covers pauses. With CLOCK_STOPS, it can also pass without the primary's clock.
 */
#include "common.h"

#ifndef CLOCK_STOPS
#define CLOCK_STOPS 0
#endif
/* The lease is checked with running clocks, and the default of no lease with a clock that stops. */
#define USES_LEASE (!CLOCK_STOPS || !RULE_ROUND_FOR_EVERY_READ)

#define REPLICAS 4
#define MAX_ROUNDS 2

/* Durations in ticks of real time, for the fastest backup clock and the slowest primary clock. */
#define LEASE 3
#define DRIFT 1
#define PROMISE_TICKS ((LEASE - DRIFT) * USES_LEASE)
#define LEASE_TICKS (LEASE - 2 * DRIFT * RULE_DRIFT_MARGIN + DRIFT)

#define OLD 0
#define JOINT 1
#define NEW 2
#define OLD_VOTERS 7  /* replicas 0, 1, 2 */
#define NEW_VOTERS 13 /* replicas 0, 2, 3 */
#define IS_QUORUM(set, stage) \
  ((stage == NEW || COUNT((set) & OLD_VOTERS) >= 2) && (stage == OLD || COUNT((set) & NEW_VOTERS) >= 2))

/* The primary. */
bool isPrimary = true, isForfeited, hasSentTransfer;
byte latestRound, confirmedRound, voidRound;
byte roundTicksLeft[MAX_ROUNDS + 1];
byte deliveredStage, proposedStage;
#define HOLDS_LEASE (USES_LEASE && !isForfeited && deliveredStage == proposedStage && deliveredStage != JOINT && \
  confirmedRound > voidRound && roundTicksLeft[confirmedRound] > 0)

/* The backups. answeredBy[r] is the set that has answered round r or a later one. */
byte answeredBy[MAX_ROUNDS + 1];
byte promiseTicksLeft[REPLICAS];
byte votes;
bool hasSuccessor;

/* A read that arrived after the successor was elected. */
bool hasRead, heldLeaseEarlier;
byte readTicket;

byte i;

inline passTime(advancesPrimary) {
  for (i : 0 .. MAX_ROUNDS) { WHEN(advancesPrimary, DECREMENT(roundTicksLeft[i])) }
  for (i : 0 .. REPLICAS - 1) { DECREMENT(promiseTicksLeft[i]) }
  i = 0
}

inline confirmRound(round) {
  round > confirmedRound && IS_QUORUM(answeredBy[round] | 1, deliveredStage);
  roundTicksLeft[round - 1] = 0;
  answeredBy[round - 1] = 0;
  answeredBy[round] = 0;
  confirmedRound = round;
  WHEN(!RULE_LEASE_FROM_ROUND_START, roundTicksLeft[round] = LEASE_TICKS)
}

inline answerRound(self, round) {
  round > confirmedRound && round <= latestRound && !HAS(votes, self);
  promiseTicksLeft[self] = PROMISE_TICKS;
  for (i : confirmedRound + 1 .. round) { ADD(answeredBy[i], self) }
  i = 0
}

active proctype primary() {
  do
  :: d_step { latestRound < MAX_ROUNDS; latestRound++; roundTicksLeft[latestRound] = LEASE_TICKS }
  :: d_step { confirmRound(1) }
  :: d_step { confirmRound(2) }
  :: d_step { isForfeited = true; hasSentTransfer = true }
  :: d_step { !RULE_FORFEIT_FOR_TERM; isForfeited = false } /* The transfer times out. */
  :: d_step { proposedStage == deliveredStage && proposedStage < NEW; proposedStage++ }
  :: d_step { /* A configuration commits only on replicas that have not voted. */
       deliveredStage < proposedStage && IS_QUORUM(~votes, deliveredStage);
       deliveredStage++;
       WHEN(RULE_VOID_ROUNDS, voidRound = latestRound)
     }
  :: d_step { ADD(votes, 0); isPrimary = !RULE_REVOKE_BEFORE_VOTE }
  :: d_step { !RULE_CLOCK_AFTER_ARRIVAL && !hasRead; heldLeaseEarlier = HOLDS_LEASE }
  :: d_step {
       hasSuccessor && !hasRead;
       hasRead = true;
       readTicket = (RULE_ROUND_AFTER_ARRIVAL -> latestRound : confirmedRound)
     }
  :: d_step { hasRead && isPrimary; assert(!(HOLDS_LEASE || heldLeaseEarlier || confirmedRound > readTicket)) }
  od
}

/* A held vote only keeps a backup from answering, so voting and releasing the vote are one step. */
active [REPLICAS - 1] proctype backup() {
  do
  :: d_step { answerRound(_pid, 1) }
  :: d_step { answerRound(_pid, 2) }
  :: d_step { !HAS(votes, _pid); promiseTicksLeft[_pid] = PROMISE_TICKS * RULE_HOLD_AFTER_START } /* A restart. */
  :: d_step { promiseTicksLeft[_pid] == 0 || hasSentTransfer || !RULE_HOLD_VOTES; ADD(votes, _pid); promiseTicksLeft[_pid] = 0 }
  od
}

/* The successor counts votes in the primary's configuration, the previous one or the proposed one. */
active proctype environment() {
  do
  :: d_step { passTime(true) }
  :: d_step { CLOCK_STOPS; passTime(false) }
  :: d_step {
       IS_QUORUM(votes, deliveredStage) || IS_QUORUM(votes, proposedStage) ||
         deliveredStage > OLD && IS_QUORUM(votes, deliveredStage - 1);
       hasSuccessor = true
     }
  od
}
