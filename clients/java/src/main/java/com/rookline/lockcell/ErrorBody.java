package com.rookline.lockcell;

/** An error of the HTTP API. */
record ErrorBody(String code, String message, long oldestRevision) {
  LockcellException toException() {
    return switch (code) {
      case "invalid_argument" -> new InvalidArgumentException(message);
      case "too_large" -> new TooLargeException(message);
      case "not_found" -> new NotFoundException(message);
      case "revision_mismatch" -> new RevisionMismatchException(message);
      case "stale_sequencer" -> new StaleSequencerException(message);
      case "failed_precondition" -> new FailedPreconditionException(message);
      case "lock_held" -> new LockHeldException(message);
      case "already_held" -> new AlreadyHeldException(message);
      case "session_expired" -> new SessionExpiredException(message);
      case "request_id_reused" -> new RequestIdReusedException(message);
      case "unauthenticated" -> new UnauthenticatedException(message);
      case "permission_denied" -> new PermissionDeniedException(message);
      case "quota_exceeded" -> new QuotaExceededException(message);
      case "unavailable", "overloaded" -> new UnavailableException(message);
      case "outcome_unknown" -> new OutcomeUnknownException(message);
      case "history_compacted" -> new HistoryCompactedException(message, oldestRevision);
      default -> new RejectedException(code, message);
    };
  }
}
