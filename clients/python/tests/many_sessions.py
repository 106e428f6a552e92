"""Holds sessions with many TLS clients, and prints how many have expired for each line of its input.

Usage: many_sessions.py threads|asyncio CLIENT_COUNT CERTIFICATE_DIRECTORY ENDPOINT...
"""

import asyncio
import logging
import sys
from typing import Any

from conformance_adapter import resolve

import lockcell
import lockcell.aio

SESSIONS_PER_CLIENT = 2


async def main() -> None:
    api, client_count, directory, *endpoints = sys.argv[1:]
    client_type: Any = lockcell.aio.Client if api == "asyncio" else lockcell.Client
    files = [f"{directory}/{name}" for name in ("ca.crt", "operator.crt", "operator.key")]
    clients = [
        client_type(endpoints, credentials=lockcell.Credentials(*files)) for _ in range(int(client_count))
    ]
    sessions = [await resolve(client.create_session()) for client in clients * SESSIONS_PER_CLIENT]
    while await asyncio.to_thread(sys.stdin.readline):
        print(sum(session.state is lockcell.SessionState.EXPIRED for session in sessions), flush=True)


if __name__ == "__main__":
    logging.disable()
    asyncio.run(main())
