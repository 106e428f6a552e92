import resource
import socket

import pytest

from lockcell._local_user import check_server_user


def test_descriptor_shortage_fails_the_user_check() -> None:
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as connection,
        listener.accept()[0],
    ):
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            with pytest.raises(OSError, match="Too many open files"):
                check_server_user(connection)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        check_server_user(connection)
