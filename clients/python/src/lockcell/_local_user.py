"""The check of the user who listens on a loopback port, through sock_diag(7)."""

import errno
import ipaddress
import os
import socket
import struct
import sys
import time

from ._runtime import Runtime

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_LOOPBACK_INTERFACE_INDEX = 1
_NO_OWNER = -1
_ACCEPT_POLL_SECONDS = 0.002
_NO_COOKIE = 2**64 - 1
# The temporary failures of socket(2), which do not indicate a sandbox.
_SHORTAGE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)
# struct nlmsghdr and struct inet_diag_req_v2.
_QUERY = struct.Struct("=IHH8xBB6x4s16s16sIQ")
# The type in struct nlmsghdr, and the ports, user ID and inode in struct inet_diag_msg.
_REPLY = struct.Struct("=4xH10x4x4s56xII")


class OtherUserError(ConnectionRefusedError):
    """The endpoint is a loopback port of a user other than this process's and root."""


async def check_server_user(runtime: Runtime, connection: socket.socket, timeout: float) -> None:
    """Raise OtherUserError, unless the kernel does not show the other end."""
    deadline = time.monotonic() + timeout
    while (user_id := _find_server_user(connection)) == _NO_OWNER:
        if time.monotonic() >= deadline:
            raise ConnectionResetError("the server has closed the connection, or has not accepted it")
        await runtime.sleep(_ACCEPT_POLL_SECONDS)
    if user_id and user_id != os.geteuid():
        raise OtherUserError(
            f"the port belongs to another user (ID {user_id}): without TLS or insecure=True, "
            "a client uses only replicas of its own user and of root"
        )


def _find_server_user(connection: socket.socket) -> int | None:
    server_host, server_port = connection.getpeername()[:2]
    own_host, own_port = connection.getsockname()[:2]
    if sys.platform != "linux" or not ipaddress.ip_address(server_host).is_loopback:
        return None
    ports = struct.pack("!HH", server_port, own_port)
    hosts = [ipaddress.ip_address(host).packed for host in (server_host, own_host)]
    header = (_QUERY.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, connection.family, socket.IPPROTO_TCP)
    try:
        with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as diagnostics:
            diagnostics.send(_QUERY.pack(*header, ports, *hosts, _LOOPBACK_INTERFACE_INDEX, _NO_COOKIE))
            reply_type, found_ports, user_id, inode = _REPLY.unpack_from(diagnostics.recv(4096))
    except (OSError, struct.error) as error:
        if isinstance(error, OSError) and error.errno in _SHORTAGE_ERRNOS:
            raise
        return None
    if reply_type != _SOCK_DIAG_BY_FAMILY or found_ports != ports:
        return None
    # A socket that no process has open can report user ID 0.
    return int(user_id) if inode else _NO_OWNER
