package wire

// The values of ReplicaStatus.Role.
const (
	RolePrimary       = "primary"
	RoleBackup        = "backup"
	RoleGatewayOnly   = "gateway-only"
	RoleRecovering    = "recovering"
	RoleUninitialized = "uninitialized"
)
