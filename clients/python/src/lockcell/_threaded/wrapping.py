"""Turns coroutine methods into blocking ones with the same signatures and docstrings."""

import functools
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, Self, TypeVar

from .runtime import run_blocking

_Parameters = ParamSpec("_Parameters")
_Core = TypeVar("_Core")
_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")
_Wrapped = TypeVar("_Wrapped")


class Wrapper(Generic[_Core]):
    def __init__(self, core: _Core) -> None:
        self._core = core


class _Closable(Protocol):
    async def close(self) -> None: ...


_ClosableCore = TypeVar("_ClosableCore", bound=_Closable)


class ClosingWrapper(Wrapper[_ClosableCore]):
    """As a context manager it closes itself."""

    def close(self) -> None:
        """Any thread, and a signal handler, may call this."""
        run_blocking(self._core.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def require_blocking(name: str, function: Callable[[_Argument], _Result]) -> Callable[[_Argument], _Result]:
    """Wrap `function`. Raise TypeError if it is a coroutine function, or when a call returns a coroutine."""
    message = f"{name} is {function!r}, expected a function that blocks; use lockcell.aio for a coroutine"
    if not callable(function) or inspect.iscoroutinefunction(function):
        raise TypeError(message)

    def call_function(argument: _Argument) -> _Result:
        result = function(argument)
        if inspect.iscoroutine(result):
            result.close()
            raise TypeError(message)
        return result

    return call_function


def wrap_method(
    method: Callable[Concatenate[_Core, _Parameters], Awaitable[_Result]],
) -> Callable[Concatenate[Wrapper[Any], _Parameters], _Result]:
    @functools.wraps(method)
    def call_method(
        self: Wrapper[Any], /, *arguments: _Parameters.args, **options: _Parameters.kwargs
    ) -> _Result:
        return run_blocking(method(self._core, *arguments, **options))

    return call_method


def wrap_factory(
    method: Callable[Concatenate[_Core, _Parameters], Awaitable[_Result]],
    wrap_result: Callable[[_Result], _Wrapped],
) -> Callable[Concatenate[Wrapper[Any], _Parameters], _Wrapped]:
    @functools.wraps(method)
    def call_method(
        self: Wrapper[Any], /, *arguments: _Parameters.args, **options: _Parameters.kwargs
    ) -> _Wrapped:
        return wrap_result(run_blocking(method(self._core, *arguments, **options)))

    return call_method


def wrap_iterator(
    method: Callable[Concatenate[_Core, _Parameters], AsyncIterator[_Result]],
) -> Callable[Concatenate[Wrapper[Any], _Parameters], Iterator[_Result]]:
    @functools.wraps(method)
    def iterate(
        self: Wrapper[Any], /, *arguments: _Parameters.args, **options: _Parameters.kwargs
    ) -> Iterator[_Result]:
        iterator = method(self._core, *arguments, **options)
        while True:
            try:
                item = run_blocking(anext(iterator))
            except StopAsyncIteration:
                return
            yield item

    return iterate
