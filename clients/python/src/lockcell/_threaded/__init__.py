"""The threaded API. Each class wraps the class of lockcell.aio with its name, on a ThreadRuntime."""
