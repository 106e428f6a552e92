/* A set of up to five replicas or entries is a bit mask. */
#define HAS(set, index) ((set) >> (index) & 1)
#define ADD(set, index) set = set | 1 << (index)
#define REMOVE(set, index) set = set & ~(1 << (index))
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

#define WHEN(condition, statement) if :: condition -> statement :: else fi
#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)
#define MIN(a, b) ((a) < (b) -> a : b)
