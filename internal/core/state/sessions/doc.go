// Package sessions holds the sessions and their leases: creation, ownership, renewal, extension and expiry.
//
// It writes the records of KindSession, KindSessionLease, KindRenewals, KindExtension and KindEndedSession, and reads
// the quotas. It finds the sessions that have ended, but does not remove what they own: state.Machine has the other
// tables do that before it calls Table.Delete.
package sessions
