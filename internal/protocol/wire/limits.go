// Package wire holds the client protocol: the messages generated from api/client.proto, their limits and their
// validation. It imports nothing of this module. Packages logwire and peerwire hold the messages of members.
package wire

import "time"

// ProtocolVersion is the version of the client protocol, which grows only by additions.
const ProtocolVersion = 1

// Limits of one request.
const (
	MaxFileSizeBytes         = 256 << 10
	MaxPathBytes             = 1024
	MaxLockValueBytes        = 1024
	MaxNameBytes             = 256
	MaxTransactionOperations = 128
	MaxTransactionConditions = 128
	MaxTransactionBytes      = 1 << 20
	MaxRenewedSessions       = 16384
	DefaultPageSize          = 1000
	MaxPageSize              = 1000
	// MaxGetFilesPaths and MaxGetFilesBytes bound the paths of GetFiles and the content of its response.
	MaxGetFilesPaths = 128
	MaxGetFilesBytes = 2 << 20
	// MaxClientFrameBytes bounds a frame of the client protocol in either direction.
	MaxClientFrameBytes = 4 << 20
	// SessionNonceBytes is the length of CreateSession.Nonce.
	SessionNonceBytes = 16
	// MaxFloor bounds InitializeCell.Floor, so that no counter overflows.
	MaxFloor = 1 << 62
	// MinResultRetention and MaxResultRetention bound Limits.ResultRetentionSeconds. A result must
	// outlive the resends of gateways and clients, or one request could take effect twice.
	MinResultRetention = 10 * time.Minute
	MaxResultRetention = 365 * 24 * time.Hour
)

// MaxOutstandingRequests bounds the results that a session retains from its lowest outstanding
// request number on. A further request gets OVERLOADED, unless it has that lowest number.
const MaxOutstandingRequests = 16384

// Session timing.
const (
	DefaultSessionLease = 12 * time.Second
	MinSessionLease     = time.Second
	MaxSessionLease     = time.Minute
	GracePeriod         = 45 * time.Second
	MaxLockDelay        = time.Minute
	// MaxRenewalDeferral is the longest delay that RenewSessions.Deferrable permits.
	MaxRenewalDeferral = 100 * time.Millisecond
)

// Bits of AclRule.Permissions.
const (
	PermissionRead uint32 = 1 << iota
	PermissionWrite
	PermissionLock
	PermissionAdmin
)

// PermissionObserveLock is the mask for reading a lock: a client that may take it may see who holds it.
const PermissionObserveLock = PermissionRead | PermissionLock
