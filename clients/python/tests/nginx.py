"""A real nginx in front of a LocalCell."""

import contextlib
import os
import re
import shutil
import socket
import subprocess
from pathlib import Path

import pytest
from local_cell import REPOSITORY, LocalCell, reserve_address, wait_until

SHIPPED_CONFIG = (REPOSITORY / "deploy/nginx/lockcell.conf").read_text()

DEFAULT_CONFIG = """
upstream lockcell { server 127.0.0.1:7501; }
proxy_set_header Host localhost;
server { listen 127.0.0.1:7500; location / { proxy_pass http://lockcell; } }
"""


def start_nginx(cell: LocalCell, directory: Path, config: str) -> str:
    """Run `config`, with its addresses replaced, until `cell` stops. Return the address of nginx."""
    program = shutil.which("nginx")
    if program is None:
        assert not os.environ.get("REQUIRE_TEST_PROGRAMS"), "the test requires nginx"
        pytest.skip("the test requires nginx")
    address = reserve_address(cell.resources)
    config = re.sub(r"server 127\.0\.0\.1:750[2-5].*?;", "", config.replace("127.0.0.1:7500", address))
    servers = "".join(rf"server {replica.http_address}\1;" for replica in cell.replicas)
    config = re.sub(r"server 127\.0\.0\.1:7501(.*?);", servers, config)
    for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"):
        config += f"{kind}_temp_path {directory / kind};\n"
    config_path = directory / "nginx.conf"
    config_path.write_text(
        f"daemon off; master_process off; pid {directory / 'nginx.pid'}; error_log stderr;\n"
        f"events {{}}\nhttp {{ access_log off;\n{config}}}"
    )
    process = cell.resources.enter_context(subprocess.Popen([program, "-c", config_path]))
    cell.resources.callback(process.kill)

    def is_listening() -> bool:
        assert process.poll() is None, "nginx has exited"
        host, port = address.split(":")
        with contextlib.suppress(ConnectionRefusedError), socket.create_connection((host, int(port))):
            return True
        return False

    wait_until(is_listening)
    return address
