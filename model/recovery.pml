/*
 * Admission and cold start on an abstract Raft: internal/core/consensus/rejoin.go, recovery/, electorate.go,
 * election.go and quorum.go. Replica 0 starts as the primary of term 1.
 *
 * Properties:
 *   1. A term has at most one primary.
 *   2. A committed entry is in the log of the primary of every later term.
 *   3. After an entry has committed, no majority reports an earlier term to a read, even at different times.
 *
 * A message that was sent can be received at any later time, repeatedly or never, even after its
 * sender restarted. Any replica may suspect the primary at any time, so there are no pre-votes.
 *
 * checks.sh sets the bounds:
 *   REPLICAS, MAX_ENTRIES, MAX_CAMPAIGNS, MAX_RESTARTS, MAX_TERM
 *   PROPOSERS       the set of replicas that may append entries as primary
 *   CANDIDATES      the set that may campaign
 *   RESTARTING      the set that may restart with the same disk and continuity record
 *   REBOOTING       the set that may restart with the same disk and no record
 *   ROLLING_BACK    the set that may restart with an old disk and no record
 *   COPIED          the set whose unverified disk is recognized as a copied data directory
 *   HAS_COLD_START  1 if recovering replicas may vote
 *   HAS_READ        1 to check property 3
 *   UNREACHABLE     the set that may be absent from a cold start
 */
#include "common.h"

#ifndef MAX_TERM
#define MAX_TERM (MAX_CAMPAIGNS + 1)
#endif
#ifndef PROPOSERS
#define PROPOSERS ALL
#endif
#ifndef RESTARTING
#define RESTARTING 0
#endif
#ifndef REBOOTING
#define REBOOTING 0
#endif
#ifndef COPIED
#define COPIED 0
#endif
#ifndef HAS_COLD_START
#define HAS_COLD_START 0
#endif
#ifndef HAS_READ
#define HAS_READ 0
#endif
#ifndef UNREACHABLE
#define UNREACHABLE 0
#endif

#define ALL ((1 << REPLICAS) - 1)
#define IS_MAJORITY(set) (2 * COUNT(set) > REPLICAS)
#define UNVERIFIED_QUORUM (RULE_UNVERIFIED_QUORUM -> REPLICAS - (REPLICAS / 2 + 1) + 2 : REPLICAS / 2 + 1)
#define IS_TRUSTED_QUORUM(set, unverifiedSet) (IS_MAJORITY((set) & ~(unverifiedSet)) || (set) == ALL || \
  COUNT((set) & ~((unverifiedSet) & COPIED * RULE_EXCLUDE_COPIED)) >= UNVERIFIED_QUORUM)
#define NOBODY 7
#define CAPACITY 3 /* bounds MAX_ENTRIES and MAX_CAMPAIGNS */

/* Entries form a tree, and a log is named by its last entry. Entry 0 is in every log. */
typedef Entry {
  unsigned term : 3 = 1;
  unsigned campaign : 2;    /* of its proposer */
  unsigned log : 5 = 1;     /* the set of entries up to this one */
  unsigned acks : 5;        /* the set of replicas that have sent an acknowledgement */
  unsigned unverifiedAcks : 5
}
Entry entries[CAPACITY + 1];
byte entryCount, committed = 1;
#define HOLDS(last, entry) HAS(entries[last].log, entry)
#define IS_AS_CURRENT(a, b) (entries[a].term > entries[b].term || entries[a].term == entries[b].term && a >= b)

/* The initial values describe campaign 0, which replica 0 has won. */
typedef Campaign {
  unsigned candidate : 3;
  unsigned term : 3 = 1;
  unsigned last : 3;
  unsigned votes : 5;       /* the set of replicas that have sent a vote */
  unsigned unverifiedVotes : 5;
  bool commitsOnAnyMajority = true;
  bool hasWon = true;
  bool isActive = true      /* the candidate has neither restarted nor stepped down */
}
Campaign campaigns[CAPACITY + 1];
byte campaignCount;

typedef Replica {
  /* On disk. */
  unsigned term : 3 = 1;
  unsigned vote : 3;
  unsigned last : 3;
  /* In memory. */
  unsigned campaign : 2;
  unsigned admission : 3;   /* the entry that names the nonce of this start, or 0 */
  unsigned coldStartTerm : 3;
  unsigned voteFloor : 3;   /* 0 until the replica may vote in a cold start */
  unsigned bestLast : 3     /* the most current log that it heard of */
}
Replica replicas[REPLICAS];
byte admitted = ALL, caughtUp = ALL, unverified, primaries = 1, restartCount;

#define self replicas[_pid]
#define own campaigns[self.campaign]
#define IS_CAMPAIGNING (own.isActive && own.candidate == _pid)

hidden byte e, c, r;

inline checkProperties() {
  for (c : 1 .. campaignCount) {
    for (e : 0 .. c - 1) {
      assert(!(campaigns[c].hasWon && campaigns[e].hasWon && campaigns[c].term == campaigns[e].term))
    }
    for (e : 1 .. entryCount) {
      assert(!(campaigns[c].hasWon && HAS(committed, e) && entries[e].term < campaigns[c].term) || HOLDS(campaigns[c].last, e))
    }
  }
  skip
}

/* Raft. */

inline stepDown() {
  WHEN(IS_CAMPAIGNING, own.isActive = false; WHEN(RULE_VOTE_NONCE, own.votes = 0; own.unverifiedVotes = 0));
  self.campaign = 0;
  REMOVE(primaries, _pid)
}

inline raiseTerm(newTerm) {
  WHEN(newTerm > self.term, stepDown(); self.term = newTerm; self.vote = NOBODY)
}

/* The primary commits as early as it can, which is the worst case for safety. */
inline acknowledgeLog() {
  for (e : 1 .. entryCount) {
    WHEN(HOLDS(self.last, e) && entries[e].term == self.term && campaigns[entries[e].campaign].isActive && !HAS(committed, e),
      ADD(entries[e].acks, _pid);
      WHEN(HAS(unverified, _pid) && !campaigns[entries[e].campaign].commitsOnAnyMajority, ADD(entries[e].unverifiedAcks, _pid));
      WHEN(IS_TRUSTED_QUORUM(entries[e].acks, entries[e].unverifiedAcks * !campaigns[entries[e].campaign].commitsOnAnyMajority),
        ADD(committed, e); campaigns[entries[e].campaign].commitsOnAnyMajority = true;
        entries[e].acks = 0; entries[e].unverifiedAcks = 0))
  }
  checkProperties()
}

#define MAY_APPEND(primary) (HAS(PROPOSERS, primary) && entryCount < MAX_ENTRIES)

inline appendEntry(primary) {
  entryCount++;
  entries[entryCount].term = replicas[primary].term;
  entries[entryCount].campaign = replicas[primary].campaign;
  entries[entryCount].log = entries[replicas[primary].last].log | 1 << entryCount;
  entries[entryCount].acks = 1 << primary;
  entries[entryCount].unverifiedAcks = unverified & 1 << primary;
  replicas[primary].last = entryCount
}

inline receiveEntry(entry) {
  entry <= entryCount && entries[entry].term >= self.term && !HOLDS(self.last, entry) &&
    (HAS(admitted, _pid) || entries[entry].term == self.coldStartTerm || !RULE_COMMIT_WITHOUT_REQUESTER);
  WHEN(entries[entry].term == self.coldStartTerm, ADD(admitted, _pid));
  raiseTerm(entries[entry].term);
  stepDown();
  self.last = entry;
  acknowledgeLog()
}

#define MAY_VOTE(voteTerm, candidateLast) (HAS(caughtUp, _pid) || HAS_COLD_START && !HAS(unverified, _pid) || self.voteFloor > 0 && \
  (voteTerm > self.voteFloor || !RULE_VOTE_FLOOR) && (IS_AS_CURRENT(candidateLast, self.bestLast) || !RULE_MOST_CURRENT_LOG))

inline castVote(index) {
  raiseTerm(campaigns[index].term);
  self.vote = campaigns[index].candidate;
  WHEN(campaigns[index].isActive && !campaigns[index].hasWon,
    ADD(campaigns[index].votes, _pid); WHEN(HAS(unverified, _pid), ADD(campaigns[index].unverifiedVotes, _pid)));
  WHEN(!HAS(admitted, _pid), self.coldStartTerm = self.term)
}

inline receiveVoteRequest(index) {
  index <= campaignCount && campaigns[index].candidate != _pid && MAY_VOTE(campaigns[index].term, campaigns[index].last) &&
    (campaigns[index].term > self.term || campaigns[index].term == self.term && self.vote == NOBODY);
  if
  :: IS_AS_CURRENT(campaigns[index].last, self.last) -> castVote(index)
  :: else -> raiseTerm(campaigns[index].term)
  fi
}

inline startCampaign() {
  HAS(CANDIDATES, _pid) && campaignCount < MAX_CAMPAIGNS && self.term < MAX_TERM && MAY_VOTE(self.voteFloor + 1, self.last);
  WHEN(RULE_VOTE_FLOOR, raiseTerm(self.voteFloor));
  campaignCount++;
  campaigns[campaignCount].candidate = _pid;
  campaigns[campaignCount].term = self.term + 1;
  campaigns[campaignCount].last = self.last;
  campaigns[campaignCount].hasWon = false;
  castVote(campaignCount);
  self.campaign = campaignCount;
  for (c : 1 .. campaignCount) { /* Without RULE_VOTE_NONCE, responses to an earlier start count too. */
    WHEN(campaigns[c].candidate == _pid && campaigns[c].term == self.term, own.votes = own.votes | campaigns[c].votes)
  }
  skip
}

inline winCampaign() {
  IS_CAMPAIGNING && IS_TRUSTED_QUORUM(own.votes, own.unverifiedVotes * RULE_COUNT_VOTES);
  own.hasWon = true;
  own.commitsOnAnyMajority = own.votes == ALL || !HAS_COLD_START || !RULE_FIRST_COMMIT_QUORUM;
  own.votes = 0;
  own.unverifiedVotes = 0;
  ADD(primaries, _pid);
  ADD(admitted, _pid);
  checkProperties()
}

/* Restarts. */

inline restartReplica(allowedSet, keepsRecord) {
  HAS(allowedSet, _pid) && restartCount < MAX_RESTARTS;
  restartCount++;
  stepDown();
  WHEN(RULE_ADMISSION, REMOVE(admitted, _pid); REMOVE(caughtUp, _pid));
  WHEN(!keepsRecord && HAS_COLD_START, ADD(unverified, _pid));
  WHEN(keepsRecord && !RULE_STAY_UNVERIFIED, REMOVE(unverified, _pid));
  clearRecovery()
}

inline clearRecovery() {
  WHEN(RULE_ADMISSION_NONCE, self.admission = 0);
  self.coldStartTerm = 0;
  self.voteFloor = 0;
  self.bestLast = 0
}

/* The old disk ends at oldLast and has no later term or vote. */
inline rollBack(oldLast) {
  restartReplica(ROLLING_BACK, false);
  self.last = oldLast;
  self.term = entries[self.last].term;
  self.vote = campaigns[entries[self.last].campaign].candidate
}

/* Admission. */

inline requestAdmission(index) {
  index <= campaignCount && campaigns[index].hasWon && campaigns[index].isActive &&
    !HAS(admitted, _pid) && self.admission == 0 && MAY_APPEND(campaigns[index].candidate);
  appendEntry(campaigns[index].candidate);
  self.admission = entryCount
}

/* The alternative to RULE_ADMISSION_COMMITS: a majority without the requester answers a heartbeat. */
#define FOLLOWS(other) (other < REPLICAS && other != _pid && replicas[other % REPLICAS].term <= entries[self.admission].term)
#define HAS_HEARTBEAT_QUORUM (2 * (FOLLOWS(0) + FOLLOWS(1) + FOLLOWS(2) + FOLLOWS(3) + FOLLOWS(4)) > REPLICAS)

inline receiveAdmission() {
  !HAS(admitted, _pid) && self.admission > 0 && (HAS(committed, self.admission) || !RULE_ADMISSION_COMMITS && HAS_HEARTBEAT_QUORUM);
  WHEN(RULE_ADOPT_TERM, raiseTerm(entries[self.admission].term));
  self.coldStartTerm = 0;
  ADD(admitted, _pid)
}

inline finishRecovery() {
  HAS(admitted, _pid) && !HAS(caughtUp, _pid);
  for (e : 0 .. entryCount) {
    WHEN(!RULE_CATCH_UP || HOLDS(self.last, e) && HAS(committed, e) &&
        (self.coldStartTerm > 0 -> entries[e].term >= self.coldStartTerm : e == self.admission),
      ADD(caughtUp, _pid))
  }
  WHEN(HAS(caughtUp, _pid), REMOVE(unverified, _pid); clearRecovery())
}

/* Cold start. */

#define HAS_WON_TERM(index, number) (index <= campaignCount && campaigns[index].hasWon && campaigns[index].term == number)

inline receiveFirstHeartbeat() {
  HAS_WON_TERM(1, self.coldStartTerm) || HAS_WON_TERM(2, self.coldStartTerm) || HAS_WON_TERM(3, self.coldStartTerm);
  ADD(admitted, _pid)
}

/* A primary is no elector, so it counts as absent. */
inline collectElectorate(present) {
  HAS(unverified, _pid) && self.voteFloor == 0 && HAS(present, _pid) && (present & primaries) == 0 &&
    IS_TRUSTED_QUORUM(present, unverified);
  for (r : 0 .. REPLICAS - 1) {
    WHEN(HAS(present, r) && replicas[r].term > self.voteFloor, self.voteFloor = replicas[r].term);
    WHEN(HAS(present, r) && IS_AS_CURRENT(replicas[r].last, self.bestLast), self.bestLast = replicas[r].last)
  }
  skip
}

/* Reads. readTerm is the term of an entry that committed before the read arrived, or 0. */

byte readTerm, staleReporters;

inline receiveRead(entry) {
  HAS_READ && readTerm == 0 && HAS(committed, entry) && entries[entry].term > 1;
  readTerm = entries[entry].term
}

inline reportEarlierTerm() {
  self.term < readTerm && (HAS(admitted, _pid) || !RULE_REPORT_AFTER_ADMISSION);
  ADD(staleReporters, _pid);
  assert(!IS_MAJORITY(staleReporters))
}

active [REPLICAS] proctype replica() {
  do
  :: d_step { HAS(primaries, _pid) && MAY_APPEND(_pid); appendEntry(_pid) }
  :: d_step { HAS(primaries, _pid) && HAS_COLD_START; stepDown() }
  :: d_step { receiveEntry(1) }
  :: d_step { receiveEntry(2) }
  :: d_step { receiveEntry(3) }
  :: d_step { startCampaign() }
  :: d_step { receiveVoteRequest(1) }
  :: d_step { receiveVoteRequest(2) }
  :: d_step { receiveVoteRequest(3) }
  :: d_step { winCampaign() }
  :: d_step { restartReplica(RESTARTING, true) }
  :: d_step { restartReplica(REBOOTING, false) }
  :: d_step { rollBack(0) }
  :: d_step { rollBack(self.last) }
  :: d_step { requestAdmission(0) }
  :: d_step { requestAdmission(1) }
  :: d_step { requestAdmission(2) }
  :: d_step { requestAdmission(3) }
  :: d_step { receiveAdmission() }
  :: d_step { receiveFirstHeartbeat() }
  :: d_step { finishRecovery() }
  :: d_step { receiveRead(1) }
  :: d_step { receiveRead(2) }
  :: d_step { receiveRead(3) }
  :: d_step { reportEarlierTerm() }
  :: d_step { collectElectorate(ALL) }
  :: d_step { collectElectorate((ALL & ~UNREACHABLE)) }
  od
}
