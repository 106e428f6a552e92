# shellcheck shell=bash
# The checks that check.sh runs. recovery.pml explains its bounds.

readonly A=1 B=2 C=4 D=8 E=16

check_model master-lease master_lease.pml 'HOLD_VOTES HOLD_AFTER_START LEASE_FROM_ROUND_START DRIFT_MARGIN
  CLOCK_AFTER_ARRIVAL ROUND_AFTER_ARRIVAL REVOKE_BEFORE_VOTE FORFEIT_FOR_TERM VOID_ROUNDS'

check_model stopped-clock master_lease.pml 'ROUND_FOR_EVERY_READ ROUND_AFTER_ARRIVAL REVOKE_BEFORE_VOTE' CLOCK_STOPS=1

check_model read-confirmation read_confirmation.pml 'REPLY_AFTER_ARRIVAL NO_HIGHER_TERM TERM_BEFORE_VOTE
  VOTERS_FROM_PRIMARY BOTH_VOTER_SETS COUNT_ONLY_VOTERS'

check_model lease-clock lease_clock.pml 'DEADLINE_FROM_FIRST_SEND ADVANCE_BEFORE_COMMANDS CLOCK_FROM_ELECTION
  BOUND_LEAD EXTEND_BY_OUTAGE ADD_EXTENSIONS BOUND_EXTENSIONS NUMBER_RENEWALS'

check_model admission-3 recovery.pml 'ADMISSION COMMIT_WITHOUT_REQUESTER ADMISSION_NONCE' \
  REPLICAS=3 MAX_ENTRIES=3 MAX_CAMPAIGNS=2 MAX_RESTARTS=2 CANDIDATES=$((A | B | C)) ROLLING_BACK=$((A | B | C))

check_model admission-5 recovery.pml 'ADMISSION_COMMITS ADOPT_TERM' \
  REPLICAS=5 MAX_ENTRIES=2 MAX_CAMPAIGNS=1 MAX_RESTARTS=2 CANDIDATES=$E ROLLING_BACK=$((C | D))

check_model admission-5-candidate recovery.pml 'VOTE_NONCE' MAX_TERM=2 PROPOSERS=$A \
  REPLICAS=5 MAX_ENTRIES=3 MAX_CAMPAIGNS=2 MAX_RESTARTS=2 CANDIDATES=$E ROLLING_BACK=$((C | E))

check_model cold-start-3 recovery.pml 'UNVERIFIED_QUORUM STAY_UNVERIFIED CATCH_UP' HAS_COLD_START=1 UNREACHABLE=$A \
  REPLICAS=3 MAX_ENTRIES=2 MAX_CAMPAIGNS=2 MAX_RESTARTS=2 CANDIDATES=$((A | B)) RESTARTING=$C REBOOTING=$((A | B)) ROLLING_BACK=$C

five_voters=(HAS_COLD_START=1 REPLICAS=5 MAX_ENTRIES=1)
check_model cold-start-5 recovery.pml 'UNVERIFIED_QUORUM COUNT_VOTES' "${five_voters[@]}" UNREACHABLE=$A \
  MAX_CAMPAIGNS=1 MAX_RESTARTS=2 CANDIDATES=$((C | D)) RESTARTING=$((B | C)) REBOOTING=$((B | D)) ROLLING_BACK=$C

check_model cold-start-two-candidates recovery.pml '' "${five_voters[@]}" UNREACHABLE=$A \
  MAX_CAMPAIGNS=2 MAX_RESTARTS=1 CANDIDATES=$((A | D)) ROLLING_BACK=$C

check_model cold-start-forgotten-vote recovery.pml 'FIRST_COMMIT_QUORUM' "${five_voters[@]}" UNREACHABLE=$A \
  MAX_CAMPAIGNS=3 MAX_TERM=3 MAX_RESTARTS=1 CANDIDATES=$((A | D)) PROPOSERS=$D ROLLING_BACK=$C

check_model cold-start-copied recovery.pml 'EXCLUDE_COPIED' "${five_voters[@]}" UNREACHABLE=$A COPIED=$C \
  MAX_CAMPAIGNS=1 MAX_RESTARTS=2 CANDIDATES=$((C | D)) ROLLING_BACK=$((B | C))

check_model read-old-disk-3 recovery.pml 'REPORT_AFTER_ADMISSION' HAS_READ=1 HAS_COLD_START=1 UNREACHABLE=$A \
  REPLICAS=3 MAX_ENTRIES=2 MAX_CAMPAIGNS=2 MAX_RESTARTS=2 CANDIDATES=$B RESTARTING=$B ROLLING_BACK=$C

check_model read-old-disk-5 recovery.pml 'REPORT_AFTER_ADMISSION' HAS_READ=1 HAS_COLD_START=1 UNREACHABLE=$A \
  REPLICAS=5 MAX_ENTRIES=2 MAX_CAMPAIGNS=1 MAX_RESTARTS=1 CANDIDATES=$E ROLLING_BACK=$((C | E))

two_old_disks=("${five_voters[@]}" MAX_RESTARTS=2 "ROLLING_BACK=$((B | C))")
check_model cold-start-all-present recovery.pml 'MOST_CURRENT_LOG VOTE_FLOOR' "${two_old_disks[@]}" \
  MAX_CAMPAIGNS=2 MAX_TERM=2 PROPOSERS=$A CANDIDATES=$((A | D))

# The limit of the fault model: two disks are old, and a third voter is absent.
start_spin cold-start-three-faults violated recovery.pml '' "${two_old_disks[@]}" UNREACHABLE=$A MAX_CAMPAIGNS=1 CANDIDATES=$D
