package wire

// The values of ReplicaStatus.Role.
const (
	RolePrimary       = "primary"
	RoleBackup        = "backup"
	RoleGatewayOnly   = "gateway-only"
	RoleStandby       = "standby"
	RoleReplaced      = "replaced"
	RoleRecovering    = "recovering"
	RoleUninitialized = "uninitialized"
)
