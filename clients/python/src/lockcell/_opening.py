"""Coroutines whose result must be closed."""

import functools
from collections.abc import Callable, Coroutine, Generator
from contextlib import AbstractAsyncContextManager
from typing import Any, ParamSpec, TypeVar

_Parameters = ParamSpec("_Parameters")
_Resource = TypeVar("_Resource", bound=AbstractAsyncContextManager[Any])


class Opening(Coroutine[Any, Any, _Resource]):
    """A coroutine that `async with` also accepts, in place of its result."""

    def __init__(self, coroutine: Coroutine[Any, Any, _Resource]) -> None:
        self._coroutine = coroutine

    def send(self, value: Any) -> Any:
        return self._coroutine.send(value)

    def throw(self, *arguments: Any) -> Any:
        return self._coroutine.throw(*arguments)

    def close(self) -> None:
        self._coroutine.close()

    def __await__(self) -> Generator[Any, Any, _Resource]:
        return self._coroutine.__await__()

    async def __aenter__(self) -> _Resource:
        self._resource = await self._coroutine
        return self._resource

    async def __aexit__(self, *arguments: Any) -> None:
        await self._resource.__aexit__(*arguments)


def opens_resource(
    function: Callable[_Parameters, Coroutine[Any, Any, _Resource]],
) -> Callable[_Parameters, Opening[_Resource]]:
    """Permit both `await function()` and `async with function()`."""

    @functools.wraps(function)
    def open_resource(*arguments: _Parameters.args, **options: _Parameters.kwargs) -> Opening[_Resource]:
        return Opening(function(*arguments, **options))

    return open_resource
