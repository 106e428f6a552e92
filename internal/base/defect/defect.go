// Package defect names the deliberate bugs that test the simulator and the drill. They exist only
// in a build with the tag "defects"; in any other build the compiler removes their branches.
package defect

// Name identifies one deliberate bug.
type Name string

// The deliberate bugs.
const (
	AcknowledgeBeforeSync     Name = "acknowledge-before-sync"
	ReadWithoutLease          Name = "read-without-lease"
	ReadBeforeApply           Name = "read-before-apply"
	ReadBeforeFirstCommit     Name = "read-before-first-commit"
	VoteDuringLease           Name = "vote-during-lease"
	VoteFromEmptyDisk         Name = "vote-from-empty-disk"
	SkipAdmission             Name = "skip-admission"
	ElectUnverifiedMajority   Name = "elect-unverified-majority"
	SkipContinuityUpdate      Name = "skip-continuity-update"
	SkipDeduplication         Name = "skip-deduplication"
	SkipGatewayRequestID      Name = "skip-gateway-request-id"
	ReuseSequencer            Name = "reuse-sequencer"
	SkipFencing               Name = "skip-fencing"
	ExpireEarly               Name = "expire-early"
	RestartLeasesAtElection   Name = "restart-leases-at-election"
	ClientDeadlineFromReceipt Name = "client-deadline-from-receipt"

	ConfirmReadWithOldReply Name = "confirm-read-with-old-reply"
	ConfirmReadInLaterTerm  Name = "confirm-read-in-later-term"

	AnswerChildWithOldIndex  Name = "answer-child-with-old-index"
	AcceptForeignReadIndex   Name = "accept-foreign-read-index"
	ReadFromLostHistory      Name = "read-from-lost-history"
	ForwardOwnChecksum       Name = "forward-own-checksum"
	PublishUnconfirmedState  Name = "publish-unconfirmed-state"
	KeepRouteEpoch           Name = "keep-route-epoch"
	KeepStatusOfSilentParent Name = "keep-status-of-silent-parent"
	IgnoreChildBacklog       Name = "ignore-child-backlog"

	ForgetEarlyCancellation Name = "forget-early-cancellation"
	CancelLaterAcquire      Name = "cancel-later-acquire"
	SkipEphemeralTransfer   Name = "skip-ephemeral-transfer"
	ShareExclusiveLock      Name = "share-exclusive-lock"
	ShortenLockDelay        Name = "shorten-lock-delay"
	SplitWatchRevision      Name = "split-watch-revision"
	SkipCompactedEvents     Name = "skip-compacted-events"
	MatchRuleByPrefix       Name = "match-rule-by-prefix"
	AcceptMissingSecret     Name = "accept-missing-secret"
	ReleaseLocksBeforeFiles Name = "release-locks-before-files"
	AnswerCloseEarly        Name = "answer-close-early"
	TakeRevokedShard        Name = "take-revoked-shard"
	RevealEarlierVersion    Name = "reveal-earlier-version"
	ReadEvictedRevision     Name = "read-evicted-revision"

	SkipWatchOverGap     Name = "skip-watch-over-gap"
	ResumeWatchFromStart Name = "resume-watch-from-start"
	KeepCancelledWait    Name = "keep-cancelled-wait"
	IgnoreCancelCall     Name = "ignore-cancel-call"
	ForgetCancelledCopy  Name = "forget-cancelled-copy"

	// These disable flow control, and give no incorrect result.
	OmitSendInterval          Name = "omit-send-interval"
	SplitReplyBatch           Name = "split-reply-batch"
	QueueWritesBehindReads    Name = "queue-writes-behind-reads"
	IgnoreCredit              Name = "ignore-credit"
	OmitLogBudget             Name = "omit-log-budget"
	AdmitResentCommands       Name = "admit-resent-commands"
	OmitClientWindow          Name = "omit-client-window"
	QueueRenewalsWithReleases Name = "queue-renewals-with-releases"
	OmitPrincipalShares       Name = "omit-principal-shares"
	PaceAfterLateReply        Name = "pace-after-late-reply"
	AdmitAllConnections       Name = "admit-all-connections"
	IgnoreConnectionBacklog   Name = "ignore-connection-backlog"
	OmitShedding              Name = "omit-shedding"
	OmitBulkPause             Name = "omit-bulk-pause"
	OmitReferrals             Name = "omit-referrals"
	OmitEarlyHedges           Name = "omit-early-hedges"
)

// ListNames returns all deliberate bugs.
func ListNames() []Name {
	return []Name{
		AcknowledgeBeforeSync, ReadWithoutLease, ReadBeforeApply, ReadBeforeFirstCommit, VoteDuringLease,
		ElectUnverifiedMajority, SkipContinuityUpdate, ConfirmReadWithOldReply, ConfirmReadInLaterTerm,
		VoteFromEmptyDisk, SkipAdmission, SkipDeduplication, SkipGatewayRequestID, ReuseSequencer,
		SkipFencing, ExpireEarly, RestartLeasesAtElection, ClientDeadlineFromReceipt,
		ForgetEarlyCancellation, CancelLaterAcquire, SkipEphemeralTransfer, ShareExclusiveLock, ShortenLockDelay,
		SplitWatchRevision, SkipCompactedEvents, MatchRuleByPrefix, AcceptMissingSecret, ReleaseLocksBeforeFiles,
		AnswerCloseEarly,
		TakeRevokedShard, RevealEarlierVersion, ReadEvictedRevision,
		AnswerChildWithOldIndex, AcceptForeignReadIndex, ReadFromLostHistory,
		ForwardOwnChecksum, PublishUnconfirmedState, KeepRouteEpoch, KeepStatusOfSilentParent, IgnoreChildBacklog,
		SkipWatchOverGap, ResumeWatchFromStart, KeepCancelledWait, IgnoreCancelCall, ForgetCancelledCopy,
		OmitSendInterval, SplitReplyBatch, QueueWritesBehindReads, IgnoreCredit, OmitClientWindow,
		QueueRenewalsWithReleases, PaceAfterLateReply,
		AdmitAllConnections, IgnoreConnectionBacklog, OmitShedding, OmitReferrals, OmitEarlyHedges,
		OmitPrincipalShares, OmitBulkPause,
		OmitLogBudget, AdmitResentCommands,
	}
}
