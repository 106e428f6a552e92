// Package wire holds the messages generated from api/*.proto, their limits and their validation.
package wire

import "time"

// ProtocolVersion is the version of the client and peer protocols.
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
	// MaxClientFrameBytes bounds a frame of the client protocol in either direction.
	MaxClientFrameBytes = 4 << 20
)

// Session timing.
const (
	DefaultSessionLease = 12 * time.Second
	MinSessionLease     = time.Second
	MaxSessionLease     = time.Minute
	GracePeriod         = 45 * time.Second
	MaxLockDelay        = time.Minute
)

// Bits of AclRule.Permissions.
const (
	PermissionRead uint32 = 1 << iota
	PermissionWrite
	PermissionLock
	PermissionAdmin
)
