"""Writes its standard input to many files and reads them back, for the benchmark in test/limits.

Usage: burst.py DIRECTORY FILE_COUNT ENDPOINT...
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import lockcell

THREAD_COUNT = 32


def main() -> None:
    directory, file_count, *endpoints = sys.argv[1:]
    content = sys.stdin.buffer.read()
    paths = [f"{directory}/{index}" for index in range(int(file_count))]
    with lockcell.Client(endpoints) as client, ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(lambda path: client.put(path, content), paths))
        assert all(executor.map(lambda path: client.get(path).content == content, paths))


if __name__ == "__main__":
    main()
