/*
 * The state of a subscriber: internal/core/subscriber/delivery.go and stream.go, and containsReadIndex in
 * internal/core/router/read.go.
 *
 * Member 0 is the cell, member 1 a relay and member 2 a gateway, whose parent can be either. A log or a state is a
 * number with one digit in base 4 for each entry, which also serves as its checksum. A cold start from old disks loses
 * committed entries, and may reuse their term. Both subscribers can apply the same entry incorrectly, and the gateway can
 * install the relay's state. The model omits the detection of a conflict, which only makes a subscriber start again.
 *
 * Properties: the gateway publishes only a state that the cell has had, and a read that arrived after the cold start
 * executes only on a state that contains the entry of its read index.
 */
#include "common.h"

#define FIRST_HISTORY 1
#define SECOND_HISTORY 2
#define INCORRECT 3
#define GATEWAY 2

#define PREFIX(value, count) ((value) & (1 << 2 * (count)) - 1)
#define ENTRY(value, index) ((value) >> 2 * ((index) - 1) & 3)
#define TERM(value, index) ((index) == 0 -> 0 : (reusesTerm -> 1 : ENTRY(value, index)))

byte entries[3], length[3], state[3], applied[3];
byte history = FIRST_HISTORY, lostEntries;
bool reusesTerm;
/* What each parent announces as confirmed. */
byte confirmedIndex[2], confirmedChecksum[2];
byte publishedIndex, readIndex, readChecksum;

inline receiveEntry(parent) {
  d_step {
    length[_pid] < length[parent] && TERM(entries[_pid], length[_pid]) == TERM(entries[parent], length[_pid]);
    length[_pid]++;
    entries[_pid] = entries[_pid] | ENTRY(entries[parent], length[_pid]) << 2 * (length[_pid] - 1)
  }
}

inline applyEntry(digit) {
  d_step {
    applied[_pid] < length[_pid];
    applied[_pid]++;
    state[_pid] = state[_pid] | (digit) << 2 * (applied[_pid] - 1)
  }
}

inline publish(parent) {
  d_step {
    confirmedIndex[parent] > publishedIndex && confirmedIndex[parent] <= applied[GATEWAY] &&
      (PREFIX(state[GATEWAY], confirmedIndex[parent]) == confirmedChecksum[parent] || !RULE_COMPARE_CHECKSUM);
    publishedIndex = confirmedIndex[parent];
    assert(PREFIX(state[GATEWAY] ^ entries[0], publishedIndex) == 0 || PREFIX(state[GATEWAY] ^ lostEntries, publishedIndex) == 0)
  }
}

active proctype cell() {
  do
  :: d_step { length[0] < MAX_ENTRIES; length[0]++; entries[0] = entries[0] | history << 2 * (length[0] - 1) }
  :: d_step { confirmedIndex[0] = length[0]; confirmedChecksum[0] = entries[0] }
  :: atomic {
       history == FIRST_HISTORY && length[0] > 0;
       history = SECOND_HISTORY;
       lostEntries = entries[0];
       if :: reusesTerm = true :: skip fi;
       do :: length[0] > 0 -> length[0]-- :: break od;
       entries[0] = PREFIX(entries[0], length[0])
     }
  /* A primary gives a read index only after it has committed an entry of its own. */
  :: d_step {
       readIndex == 0 && length[0] > 0 && ENTRY(entries[0], length[0]) == SECOND_HISTORY;
       readIndex = length[0];
       readChecksum = entries[0]
     }
  od
}

active proctype relay() {
  do
  :: receiveEntry(0)
  :: applyEntry(ENTRY(entries[1], applied[1]))
  :: applyEntry(INCORRECT)
  :: d_step { confirmedIndex[1] = confirmedIndex[0]; confirmedChecksum[1] = confirmedChecksum[0] }
  :: d_step { !RULE_FORWARD_ONLY_CONFIRMED; confirmedIndex[1] = applied[1]; confirmedChecksum[1] = state[1] }
  od
}

active proctype gateway() {
  do
  :: receiveEntry(0)
  :: receiveEntry(1)
  :: applyEntry(ENTRY(entries[GATEWAY], applied[GATEWAY]))
  :: applyEntry(INCORRECT)
  :: d_step {
       applied[1] > applied[GATEWAY];
       state[GATEWAY] = state[1];
       applied[GATEWAY] = applied[1];
       length[GATEWAY] = applied[1];
       entries[GATEWAY] = PREFIX(entries[1], applied[1]);
       publishedIndex = (RULE_CONFIRM_SNAPSHOT -> 0 : applied[1]);
       assert(PREFIX(state[GATEWAY] ^ entries[0], publishedIndex) == 0 || PREFIX(state[GATEWAY] ^ lostEntries, publishedIndex) == 0)
     }
  :: publish(0)
  :: publish(1)
  :: d_step {
       readIndex != 0 && publishedIndex >= readIndex &&
         (RULE_CHECKSUM_IN_READ_INDEX -> PREFIX(state[GATEWAY], readIndex) == readChecksum
                                       : TERM(entries[GATEWAY], readIndex) == TERM(readChecksum, readIndex));
       assert(PREFIX(state[GATEWAY], readIndex) == readChecksum && ENTRY(state[GATEWAY], publishedIndex) == SECOND_HISTORY)
     }
  od
}
