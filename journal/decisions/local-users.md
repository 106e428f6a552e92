# Other users of a loopback cell

## Problem

Without TLS a replica listens only on loopback, which we had treated as private. Any user of the machine could read and
delete every file with curl.

## Options

| Option | Why not |
|---|---|
| Unix sockets | Browsers, Prometheus and released clients cannot use them |
| A token or generated certificates by default | Every curl command and released client would break |
| `SO_PEERCRED` | Not available for TCP |
| `/proc/net/tcp` | Lists every socket for each check, and a replica has 18,000 |
| **One exact `sock_diag` lookup for each connection** | Needs netlink, which some sandboxes deny |

## What the lookup can get wrong

- A socket that its process has closed reports user ID 0. A user could send `DELETE` and close, and be taken for root. We
  require an inode.
- After a reset, the kernel describes a listener on the client's port instead. We compare the remote port.
- A kernel without TCP diagnostics answers as for a closed socket. Permitting "not found" would reopen the first case, so
  the replica tests a connection of its own at startup. Only if that fails does it serve every user, with a warning.

## Other ways to the data

The peer port accepts commands and snapshots, so it is checked too. So are dialed peer connections: any user can listen on
the port of a stopped replica, and the primary would send its log there. The drill's proxy connects as the cell's user, so it
checks its own clients. The drill's agent already requires its token. Clients do not check the replica's user, since a client
may rightly use another user's cell that has `--insecure`.
