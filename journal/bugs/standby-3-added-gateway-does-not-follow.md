# standby-3: an added gateway-only member did not follow a promotion

**Symptom.** After a promotion, a member from `member add --gateway-only` reported `uninitialized`. Every gateway of a cell that was upgraded from `65b3af6` is such a member.

**Cause.** Only the membership made it a subscriber, and that of a promoted cell has only voters. The member set its data aside, and started as an empty voter.

**Fix.** The member records `is_former_member` in its new data directory, and from then on acts as with `--role gateway`. Copying the gateway-only members into
the new membership was rejected, because those of the lost region would stay there as unreachable members.

**Limits.** A member of a cell whose upgrade is unfinished is still a Raft learner, and needs `member add`. So does a former member that later starts on an empty
disk with the old voters in `--peers`.

**Test.** `TestAddedGatewayFollowsThePromotion` in `internal/cli/promotion`.
