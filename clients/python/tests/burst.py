"""Writes its standard input to many files and reads them back, for the benchmark in test/limits.

Usage: burst.py threads|asyncio DIRECTORY FILE_COUNT ENDPOINT...
"""

import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor

import lockcell
import lockcell.aio

THREAD_COUNT = 32


def run_threads(endpoints: list[str], paths: list[str], content: bytes) -> None:
    with lockcell.Client(endpoints) as client, ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(lambda path: client.put(path, content), paths))
        assert all(executor.map(lambda path: client.get(path).content == content, paths))


async def run_tasks(endpoints: list[str], paths: list[str], content: bytes) -> None:
    async with lockcell.aio.Client(endpoints) as client:
        await asyncio.gather(*(client.put(path, content) for path in paths))
        assert all(file.content == content for file in await asyncio.gather(*map(client.get, paths)))


def main() -> None:
    api, directory, file_count, *endpoints = sys.argv[1:]
    content = sys.stdin.buffer.read()
    paths = [f"{directory}/{index}" for index in range(int(file_count))]
    if api == "asyncio":
        asyncio.run(run_tasks(endpoints, paths, content))
    else:
        run_threads(endpoints, paths, content)


if __name__ == "__main__":
    main()
