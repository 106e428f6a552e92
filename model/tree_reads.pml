/*
 * A read through the tree: internal/core/router/children.go and read.go.
 *
 * Level 0 is a gateway, level 1 its relay and level 2 a backup. Each sends requests for a read index to the next, and
 * the backup's are answered with the cell's commit index, which read_confirmation.pml justifies. A request has one of
 * four IDs: two sequences of an earlier process with the member's name, and two of the current process. A message that
 * was sent can be received at any later time, repeatedly or never.
 *
 * Property: a read that arrived after an entry was committed gets an index that covers it.
 */
#include "common.h"

#define LEVELS 3
#define FIRST_OWN_ID 2
#define ID_COUNT 4
#define SEQUENCE(id) ((id) % FIRST_OWN_ID)

bool isCommitted, hasReadArrived;
/* The ID of the read's request, and the next ID of each level. */
byte readID, nextID[LEVELS];
/* Sets of IDs. oldReplies holds the requests that were answered with an index from before the commit. */
byte requests[LEVELS], oldReplies[LEVELS];
/* The child's requests that have arrived at a parent, and those that had when it sent each of its own two. */
byte arrived[LEVELS], covered[2 * LEVELS];

#define COUNTS(level, id) (HAS(oldReplies[level], id) && ((id) >= FIRST_OWN_ID || !RULE_OWN_NONCE))
#define COVERED(level, sequence) covered[2 * (level) + (sequence)]

inline sendRequest(level) {
  ADD(requests[level], nextID[level]);
  WHEN(nextID[level] >= FIRST_OWN_ID, COVERED(level, SEQUENCE(nextID[level])) = arrived[level]);
  nextID[level]++
}

/* A reply also answers the requests with lower sequences. */
inline answerChild(id) {
  d_step {
    COUNTS(_pid, id) && nextID[_pid] > FIRST_OWN_ID;
    oldReplies[_pid - 1] = oldReplies[_pid - 1] |
      (RULE_ASK_AFTER_ARRIVAL -> COVERED(_pid, SEQUENCE(id)) | COVERED(_pid, 0) : arrived[_pid])
  }
}

#define RECEIVE(id) d_step { HAS(requests[_pid - 1], id); ADD(arrived[_pid], id) }
#define CHECK_REPLY(id) assert(!COUNTS(0, id) || RULE_REPLY_SEQUENCE && SEQUENCE(id) < SEQUENCE(readID))

active proctype gateway() {
  do
  :: d_step { nextID[0] < ID_COUNT; sendRequest(0) }
  :: d_step {
       isCommitted && !hasReadArrived && nextID[0] >= FIRST_OWN_ID && nextID[0] < ID_COUNT;
       hasReadArrived = true;
       readID = nextID[0];
       sendRequest(0)
     }
  :: d_step { hasReadArrived; CHECK_REPLY(0); CHECK_REPLY(1); CHECK_REPLY(2); CHECK_REPLY(3) }
  od
}

active [2] proctype parent() {
  do
  :: RECEIVE(0)
  :: RECEIVE(1)
  :: RECEIVE(2)
  :: RECEIVE(3)
  :: d_step { nextID[_pid] < ID_COUNT; sendRequest(_pid) }
  :: answerChild(0)
  :: answerChild(1)
  :: answerChild(2)
  :: answerChild(3)
  od
}

active proctype cell() {
  do
  :: d_step { !isCommitted; oldReplies[LEVELS - 1] = requests[LEVELS - 1] }
  :: isCommitted = true
  od
}
