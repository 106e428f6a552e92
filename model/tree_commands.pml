/*
 * A command through the tree: internal/core/router/router.go and children.go.
 *
 * Level 0 is a gateway, level 1 its relay and level 2 a backup. A parent keeps no command of a child, so only the
 * gateway can resend one. Each level learns of its parent's route and epoch at any later time.
 *
 * Property: once all statuses have arrived, the command has reached a primary or the gateway is about to resend it. It
 * thus never waits for a timeout.
 */
#include "common.h"

#define LEVELS 3
#define TOP (LEVELS - 1)

bool isDelivered, isDue = true;
byte faultCount;
/* seenEpoch is the parent's epoch in the last status with a route. copies are on the way to the next level. */
byte epoch[LEVELS], seenEpoch[LEVELS], copies[LEVELS];
/* Sets of levels. A level in reconnecting has lost its connection to the next, and has yet to notice. */
byte routed = 7, reconnecting;
bool hasNewPrimary;

#define RESTART_ROUTE(level) epoch[level]++; WHEN(level == 0, isDue = true)
#define MAY_FAIL (faultCount < MAX_FAULTS)

active [LEVELS] proctype member() {
  do
  :: d_step { _pid == 0 && isDue && HAS(routed, 0); isDue = false; copies[0]++ }
  :: d_step {
       _pid > 0 && copies[_pid - 1] > 0;
       copies[_pid - 1]--;
       if
       :: HAS(routed, _pid) -> copies[_pid]++
       :: else -> WHEN(RULE_EPOCH_AT_DROP, epoch[_pid]++)
       fi
     }
  :: d_step { _pid == TOP && copies[TOP] > 0; copies[TOP]--; isDelivered = isDelivered || !hasNewPrimary }

  /* A status of the parent, or a heartbeat of the primary. */
  :: d_step { _pid < TOP && !HAS(routed, _pid + 1); REMOVE(routed, _pid) }
  :: d_step {
       _pid < TOP && HAS(routed, _pid + 1);
       ADD(routed, _pid);
       WHEN(seenEpoch[_pid] != epoch[_pid + 1] && (_pid == 0 || RULE_PASS_EPOCH), RESTART_ROUTE(_pid));
       seenEpoch[_pid] = epoch[_pid + 1]
     }
  :: d_step {
       _pid == TOP;
       ADD(routed, TOP);
       WHEN(hasNewPrimary, copies[TOP] = 0; WHEN(RULE_EPOCH_AT_FAILOVER, epoch[TOP]++));
       hasNewPrimary = false
     }
  :: d_step {
       HAS(reconnecting, _pid);
       REMOVE(reconnecting, _pid);
       copies[_pid] = 0;
       WHEN(_pid == 0 || RULE_EPOCH_AT_RECONNECTION, RESTART_ROUTE(_pid))
     }

  /* Silence, a lost connection and a failover. */
  :: d_step { MAY_FAIL; faultCount++; REMOVE(routed, _pid) }
  :: d_step { MAY_FAIL; faultCount++; ADD(reconnecting, _pid) }
  :: d_step { MAY_FAIL && _pid == TOP; faultCount++; hasNewPrimary = true }
  od
}

active proctype observer() {
  d_step {
    routed == 7 && !reconnecting && !hasNewPrimary && copies[0] + copies[1] + copies[2] == 0 &&
      seenEpoch[0] == epoch[1] && seenEpoch[1] == epoch[2];
    assert(isDelivered || isDue)
  }
}
