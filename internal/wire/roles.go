package wire

// The values of ReplicaStatus.Role.
const (
	RolePrimary       = "primary"
	RoleBackup        = "backup"
	RoleRecovering    = "recovering"
	RoleUninitialized = "uninitialized"
)
