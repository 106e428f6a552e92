/*
 * Read confirmation: internal/core/router/read.go, confirmers.go and internal/core/consensus/read_index.go.
 *
 * Replica 0 is the primary. Any replica may at any time adopt a later term and then release a vote for a
 * successor, which covers held votes and leadership transfers. Replicas 3 and 4 replace replicas 1 and 2 through
 * a joint configuration. Property: a read that arrived after the successor was elected is not confirmed with
 * an index of replica 0.
 *
 * There is no clock. A reply that was sent can be received at any later time, repeatedly or never.
 * recovery.pml checks the replies of replicas that restart, on old disks too.
 */
#include "common.h"

#define REPLICAS 5

#define OLD 0
#define JOINT 1
#define NEW 2
#define OLD_VOTERS 7  /* replicas 0, 1, 2 */
#define NEW_VOTERS 25 /* replicas 0, 3, 4 */
#define IS_QUORUM(set, stage) \
  ((stage == NEW || COUNT((set) & OLD_VOTERS) >= 2) && (stage == OLD || COUNT((set) & NEW_VOTERS) >= 2))

/* The configurations of the primary, and the one that the gateway's own replica has delivered. */
byte deliveredStage, proposedStage, gatewayStage;
byte inLaterTerm, votes;
bool hasSuccessor;

/* The read. reporters is the set whose replies count for it. */
bool hasArrived, hasIndex;
byte indexStage, reporters;

#define IS_REPLY_CURRENT (hasArrived || !RULE_REPLY_AFTER_ARRIVAL)

active [REPLICAS] proctype replica() {
  do
  :: d_step { ADD(inLaterTerm, _pid) }
  :: d_step { HAS(inLaterTerm, _pid) || !RULE_TERM_BEFORE_VOTE; ADD(votes, _pid) }
  :: d_step { IS_REPLY_CURRENT && (!HAS(inLaterTerm, _pid) || !RULE_NO_HIGHER_TERM); ADD(reporters, _pid) }
  od
}

active proctype primary() {
  do
  :: d_step { proposedStage == deliveredStage && proposedStage < NEW; proposedStage++ }
  :: d_step { deliveredStage < proposedStage && IS_QUORUM(~votes, deliveredStage); deliveredStage++ }
  :: d_step {
       hasArrived && !HAS(inLaterTerm, 0);
       hasIndex = true;
       indexStage = (deliveredStage == JOINT && !RULE_BOTH_VOTER_SETS -> NEW : deliveredStage)
     }
  od
}

active proctype gateway() {
  do
  :: d_step { gatewayStage < deliveredStage; gatewayStage++ }
  :: d_step { hasSuccessor; hasArrived = true }
  :: d_step {
       hasIndex;
       assert(!IS_QUORUM(reporters, (RULE_VOTERS_FROM_PRIMARY -> indexStage : gatewayStage)));
       assert(RULE_COUNT_ONLY_VOTERS || COUNT(reporters) < 2)
     }
  od
}

/* The successor counts votes in the primary's configuration, the previous one or the proposed one. */
active proctype successor() {
  d_step {
    IS_QUORUM(votes, deliveredStage) || IS_QUORUM(votes, proposedStage) || deliveredStage > OLD && IS_QUORUM(votes, deliveredStage - 1);
    hasSuccessor = true
  }
}
