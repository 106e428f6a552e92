import resource
import socket

import pytest

from lockcell._local_user import check_server_user
from lockcell._threaded.runtime import ThreadRuntime, run_blocking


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
                run_blocking(check_server_user(ThreadRuntime(), connection, 0))
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        run_blocking(check_server_user(ThreadRuntime(), connection, 0))
