/*
 * The generation of a promotion: checkMembers and selectMinGeneration in internal/cli/promotion/checks.go.
 *
 * Standby members register and are removed in any order. At some time a set of them is cut off with the state of that
 * time, and the cell continues. A disjoint set has a later state, or the same. Neither promotion sees the other. Only
 * the later one can be planned, because a seal ends the cell. Each promoted member is registered in its own state.
 *
 * Property: the two cells have different generations, and that of the later state is the higher one.
 */
#include "common.h"

#define MEMBER_COUNT 8
#define MIN_PROMOTION_SIZE 3
#define SIZE(set) (COUNT(set) + COUNT((set) >> 5))
#define OMITTED_COUNT SIZE(registered & ~selected)
#define IS_PROMOTABLE (SIZE(selected) == 3 || SIZE(selected) == 5)
#define OTHER_COUNT (RULE_COUNT_REMOVED * removalCount + RULE_COUNT_OMITTED * OMITTED_COUNT)
#define SKIPPED_COUNT (RULE_SKIP_FOR_EACH -> OTHER_COUNT - MIN_PROMOTION_SIZE + 1 : OTHER_COUNT / MIN_PROMOTION_SIZE)
#define GENERATION (OTHER_COUNT < MIN_PROMOTION_SIZE -> 1 : 1 + SKIPPED_COUNT)

byte registered, removalCount, member;
/* The set that was cut off, and the generation of its cell. */
byte earlier, earlierGeneration;
byte selected;

/* Selects any subset of the registered members that were not cut off. */
inline selectMembers() {
  for (member : 0 .. MEMBER_COUNT - 1) {
    if :: HAS(registered & ~earlier, member) -> ADD(selected, member) :: skip fi
  }
}

active proctype cell() {
  do
  :: atomic {
       select(member : 0 .. MEMBER_COUNT - 1);
       if
       :: !HAS(registered | earlier, member) -> ADD(registered, member)
       :: HAS(registered, member) && removalCount < MAX_REMOVALS -> REMOVE(registered, member); removalCount++
       :: else
       fi;
       member = 0
     }
  :: atomic {
       selectMembers();
       if
       :: IS_PROMOTABLE && earlier != 0 -> assert(GENERATION > earlierGeneration)
       :: IS_PROMOTABLE && earlier == 0 && (OMITTED_COUNT < SIZE(selected) || !RULE_MAJORITY) ->
            earlierGeneration = GENERATION; earlier = selected
       :: else
       fi;
       selected = 0; member = 0
     }
  od
}
