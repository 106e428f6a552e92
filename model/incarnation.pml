/*
 * A clone of a running voter, on an abstract Raft: internal/core/consensus/incarnation.go and recovery/. Processes 0 to 2 are the
 * voters, and process 3 has booted an unverified copy of the first disk of process 2. Process 0 is the primary of term 1.
 *
 * Properties:
 *   1. A term has at most one primary.
 *   2. A committed entry is in the log of the primary of every later term.
 *   3. After an entry has committed, no majority confirms a read of a primary of an earlier term.
 *
 * checks.sh sets the bounds:
 *   MAX_ENTRIES, MAX_TERM
 *   HAS_COLD_START  1 if process 0 has rebooted too, and unverified processes may vote
 */
#include "common.h"

#define ORIGINAL 2
#define CLONE 3
#define ALL 7
#define NOBODY 7
#define VOTER(process) MIN(process, ORIGINAL)

/* Entries form a tree, and a log is named by its last entry. Entry 0 is in every log. */
typedef Entry {
  unsigned term : 3 = 1;
  unsigned log : 5 = 1;
  unsigned acks : 3
}
Entry entries[MAX_ENTRIES + 1];
/* committed holds the entries that have committed in their own terms. */
byte entryCount, committed = 1, admissions;
bool isCloneAdmitted;

typedef Process {
  unsigned term : 3 = 1;
  unsigned vote : 3;
  unsigned last : 3;
  unsigned votes : 3;
  unsigned verifiedVotes : 3
}
Process processes[4];
byte primaries = !HAS_COLD_START, wonTerms = 2, unverified = 1 << CLONE | HAS_COLD_START;

#define self processes[_pid]
#define HOLDS(process, entry) HAS(entries[processes[process].last].log, entry)
#define HOLDS_ADMISSION(process) ((entries[processes[process].last].log & admissions) != 0)
#define IS_AS_CURRENT(a, b) (entries[a].term > entries[b].term || entries[a].term == entries[b].term && a >= b)
#define IS_SUPERSEDED(process, judge, rule) (rule && process == ORIGINAL && HOLDS_ADMISSION(judge))
#define IS_ADMITTED(process) (process != CLONE || isCloneAdmitted)
#define CONFIRMS(process, primary) (processes[process].term <= processes[primary].term && IS_ADMITTED(process) && \
  !IS_SUPERSEDED(process, primary, RULE_IGNORE_SUPERSEDED_READS))
/* The votes of a primary remain until its first commit if they had no verified majority, or include that of the clone. */
#define IS_COLD_START(primary) (processes[primary].votes != 0)

hidden byte e, p;

inline checkProperties() {
  for (p : 0 .. CLONE) {
    for (e : 1 .. entryCount) {
      WHEN(HAS(primaries, p) && HAS(committed, e),
        assert(entries[e].term >= processes[p].term || HOLDS(p, e));
        assert(entries[e].term <= processes[p].term || CONFIRMS(0, p) + CONFIRMS(1, p) + (CONFIRMS(2, p) || CONFIRMS(3, p)) < 2))
    }
  }
  skip
}

inline raiseTerm(newTerm) {
  WHEN(newTerm > self.term, self.term = newTerm; self.vote = NOBODY; self.votes = 0; self.verifiedVotes = 0; REMOVE(primaries, _pid))
}

inline appendEntry(isAdmission) {
  entryCount++;
  entries[entryCount].term = self.term;
  entries[entryCount].log = entries[self.last].log | 1 << entryCount;
  entries[entryCount].acks = 1 << VOTER(_pid);
  self.last = entryCount;
  WHEN(isAdmission, ADD(admissions, entryCount))
}

/* The original keeps running instead of stopping at the admission, which is the worst case for safety. */
inline receiveLog(primary) {
  primary != _pid && HAS(primaries, primary) && processes[primary].term >= self.term &&
    !IS_SUPERSEDED(_pid, primary, RULE_STORE_NO_SUCCESSOR) &&
    (IS_ADMITTED(_pid) || IS_COLD_START(primary) && self.term == processes[primary].term && HOLDS_ADMISSION(primary));
  raiseTerm(processes[primary].term);
  self.votes = 0;
  self.verifiedVotes = 0;
  self.last = processes[primary].last;
  e = self.last;
  WHEN(entries[e].term == self.term,
    ADD(entries[e].acks, VOTER(_pid));
    WHEN(COUNT(entries[e].acks) >= 2,
      ADD(committed, e); isCloneAdmitted = isCloneAdmitted || HOLDS_ADMISSION(_pid);
      processes[primary].votes = 0; processes[primary].verifiedVotes = 0));
  WHEN(HAS(committed, e) && entries[e].term == self.term && (_pid != CLONE || HOLDS_ADMISSION(_pid)), REMOVE(unverified, _pid));
  checkProperties()
}

#define IS_UNVERIFIED_CLONE (_pid == CLONE && HAS(unverified, _pid))
#define MAY_VOTE (HAS_COLD_START || !HAS(unverified, _pid))

/* cloneVoters holds the candidates for which the clone has voted while it was unverified. */
byte cloneVoters;
/* fencingCandidates name the clone in their requests. fenceHolders have granted such a request, and fencedTallies have the vote of one. */
byte fencingCandidates, fenceHolders, fencedTallies;
#define VERIFIED_VOTES (self.verifiedVotes & ~((RULE_FENCE_UNVERIFIED_VOTERS && HAS(fencedTallies, _pid) && !HOLDS_ADMISSION(_pid)) << ORIGINAL))

inline castVote(candidate) {
  self.vote = candidate;
  WHEN(HAS(fencingCandidates, candidate), ADD(fenceHolders, _pid));
  WHEN(HAS(fenceHolders, _pid), ADD(fencedTallies, candidate));
  ADD(processes[candidate].votes, VOTER(_pid));
  WHEN(!HAS(unverified, _pid) && !IS_SUPERSEDED(_pid, candidate, RULE_IGNORE_SUPERSEDED_VOTES), ADD(processes[candidate].verifiedVotes, VOTER(_pid)));
  WHEN(IS_UNVERIFIED_CLONE, ADD(cloneVoters, candidate))
}

inline startCampaign(namesClone) {
  MAY_VOTE && self.term < MAX_TERM && (namesClone -> HAS_COLD_START && HAS(unverified, CLONE) : !IS_UNVERIFIED_CLONE);
  REMOVE(fencedTallies, _pid);
  REMOVE(fencingCandidates, _pid);
  WHEN(namesClone, ADD(fencingCandidates, _pid));
  raiseTerm(self.term + 1);
  REMOVE(cloneVoters, _pid);
  castVote(_pid)
}

inline receiveVoteRequest(candidate) {
  MAY_VOTE && VOTER(candidate) != VOTER(_pid) && processes[candidate].votes != 0 && !HAS(primaries, candidate) &&
    (!IS_UNVERIFIED_CLONE || HAS(fencingCandidates, candidate)) &&
    (processes[candidate].term > self.term || processes[candidate].term == self.term && self.vote == NOBODY) &&
    IS_AS_CURRENT(processes[candidate].last, self.last);
  raiseTerm(processes[candidate].term);
  castVote(candidate)
}

inline winCampaign() {
  !HAS(primaries, _pid) && entryCount < MAX_ENTRIES && (COUNT(VERIFIED_VOTES) >= 2 || self.votes == ALL);
  assert(!HAS(wonTerms, self.term));
  ADD(wonTerms, self.term);
  ADD(primaries, _pid);
  WHEN(COUNT(VERIFIED_VOTES) >= 2 && !HAS(cloneVoters, _pid), self.votes = 0; self.verifiedVotes = 0);
  checkProperties();
  appendEntry(HAS(cloneVoters, _pid))
}

active [4] proctype process() {
  do
  :: d_step { HAS(primaries, _pid) && entryCount < MAX_ENTRIES; appendEntry(false) }
  :: d_step { HAS(primaries, _pid) && entryCount < MAX_ENTRIES && _pid < ORIGINAL; appendEntry(true) }
  :: d_step { receiveLog(0) }
  :: d_step { receiveLog(1) }
  :: d_step { receiveLog(2) }
  :: d_step { receiveLog(3) }
  :: d_step { startCampaign(false) }
  :: d_step { startCampaign(true) }
  :: d_step { receiveVoteRequest(0) }
  :: d_step { receiveVoteRequest(1) }
  :: d_step { receiveVoteRequest(2) }
  :: d_step { receiveVoteRequest(3) }
  :: d_step { winCampaign() }
  od
}
